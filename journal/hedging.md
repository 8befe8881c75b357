# When to hedge a read

**Problem.** A read fetches just the rows that it touches, and decodes nothing. If one holder is
late, the alternative is dear: fetch any n − 2f primaries and decode the stripe. Hedge late, and an
editor waits for a silent node. Hedge early, and a busy cluster takes on more work just when it has
least to spare.

**Tried,** in what is now `Hedging::after`:

- Never (2d29c2c). The read moves on only when the connection is declared dead, after 3 s of silence.
- After a fixed 10 ms (b123270).
- After 20 ms plus four times the recent mean of a fetch (477e261).

Timed alternately on an idle 32-core machine with `scripts/compare`, one run each with the same
arrivals. frozen-node was cut to 10 s of calm and 12 s of silence. Each p99 is the slowest of 74 to 91
requests.

| | never | 10 ms | by the pace |
| --- | --- | --- | --- |
| calm: range p99, ms | 24 | 23 | 21 |
| calm: whole read p50 / p99, ms | 20 / 111 | 23 / 128 | 23 / 103 |
| a node silent: range p99, ms | **2,277** | 29 | 29 |
| a node silent: whole read p50 / p99, ms | 36 / **3,053** | 26 / 115 | 29 / 123 |
| peak reads on tmpfs, MB/s | 4,499 | **3,629** | 4,539 |

**Chosen: by the pace.** It matches never hedging under load, and the short delay when a node is
silent. The fixed delay loses a fifth of the peak, presumably because ordinary fetches then take over
10 ms and are hedged for nothing. Its earlier start bought nothing that we could see: only the first
reads wait for a silent node at all, since later ones see that it has been quiet and go round it.

A small read has since got [a cheaper hedge](read-path.md#a-lost-row).

**A new gateway on a starved machine.** It had no pace yet, so it waited only 20 ms. If many nodes are late at once, too few look
well for the cheaper hedge, and a small read fetches its whole stripe. `a_range_is_exact_and_fetches_little_more_than_itself` failed so once at
61dacaf, with 28.8 MB for a range of 1 MB, whose bytes were right. The host was withholding 20 to 40% of the processors' time, and up to 180 threads
were waiting for the rest. Stopping every node for 200 ms gives the same 28.8 MB, for two reads, and then the pace has caught up.
It failed again at 1661e5a, with 2.2 MB, which is what the cheaper hedge would add. The test stands as it was. The pace now begins at 200 ms and falls, so the first
reads wait 0.8 s for a silent node. Those failures were too rare for a pass to prove the cure, and we haven't timed its cost.
A small read also no longer decodes while more than 2f shards look late, since there is nobody better to ask.

**The cheaper hedge is cheap only for the network.** `three_thousand_slow_connections_keep_nobody_out` failed on a busy machine: the nodes read 5.7 GB, of 5 allowed.
We guessed that slow readers' pieces had grown. But in three more runs the gateway received only 1.5 to 1.6 GB, while the nodes read 5.5 to 6.3. The rest was about 170 small reads
that asked the secondaries, which costs them a whole stripe each. The pace follows the mean, and a starved machine has a short mean and long pauses.

| option | why not |
| --- | --- |
| wait longer while memory is tight | memory hovers at that very mark, so half the reads would hedge as before |
| so many hedges a second | any number that serves a frozen node is gigabytes a minute |
| **early hedges spend credit, of which each fetch earns a quarter of its bytes; after a second of silence they are free** | a gateway that serves only small ranges has eight, and then waits that second |

With it the nodes read 1.5 to 1.6 GB in three runs, on a machine about half as busy.

**Not tried.** Hedging at a percentile of each node's own latency, and a slow node as against a
silent one.
