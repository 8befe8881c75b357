# Three rounds after the quorum

After its last stripe had its quorum, an upload took five rounds in series: `GetStamp`, `CommitBlob`, `GetUnsaved`, `StoreMark` and `Attest`. Three of those were transactions.
An S3 put also heard 401 nodes, and a blob of several stripes asked all its holders about the earlier ones. Now it is `CommitBlob`, `StoreMark` and `Attest`.

## Counted

1,000 nodes, the grid and tmpfs, one request at a time. Each figure is the mean of eight, from `shardtide_calls_served_total`, without what an idle cluster does.
The machine was crowded, and each program ran once, so the times are only a hint.

| | calls to nodes | to coordinators | transactions | p50, ms |
| --- | --- | --- | --- | --- |
| put, 1 MB | 1,327 → 1,330 | 4 → 2 | 3 → 2 | 70 → 57 |
| put, 64 MB | 4,294 → 3,449 | 6 → 4 | 5 → 4 | 345 → 272 |
| S3 put, 1 MB | 1,728 → 1,327 | 6 → 3 | 5 → 3 | 74 → 64 |
| S3 `HEAD` | 401 → 327 | 1 | 1 | 15 → 12 |
| S3 delete | 728 → 654 | 5 → 3 | 4 → 3 | 38 → 24 |

Each change removes calls of its own kind, so those counts give its gain by itself:

| change | spares | it falls back |
| --- | --- | --- |
| An edit begins with the gateway's last stamp. It was dated by the last one that the nodes had [checked](order-of-edits.md) anyway | a round for each edit | if that stamp is half a second old, or the edit needs a check |
| `CommitBlob` and `FindEdit` answer with the [unsaved rows](../crates/ledger/src/tail.rs) | a round and a transaction for each round of marks | beyond 32 rows or 16 KB, or after 4 s |
| `StartPut` gives S3's stamp, and finds its bucket | a call and a transaction for each S3 put | if there is no such bucket |
| The [last stripe's](../crates/client/src/last_stripe.rs) answers say who has the earlier ones | 967 calls, in seven of eight blobs of 64 MB | if it has overtaken them, or has taken a second, or the commit is 100 ms late, and for stripes in other volumes |
| They also carry the nodes' marks | 401 calls for each S3 put. At 2,000 nodes about half of the set holds none of the stripe, and is asked meanwhile | if those are too few. A whole committee is heard as before |
| A hearing asks as many as a round of marks does | 74 calls for each 404, S3 read and delete | after 15 ms of silence |

No quota has changed, and the [model](mark-replicas.md#the-model) already lets any nodes that meet one be heard in any order, so it has not changed either.

An earlier guess was that the rows would take a second transaction, since a transaction's own row is written as it ends. They don't: the older ones are read along with the lock, and the commit adds its own in memory.
With 64 clients on 2,000 nodes, four gateways and three coordinators, no `GetUnsaved` was made in 35 s.

A round of marks counts as the hearing of every blob whose commit was sent before it began. It used to count only for those whose answer had come by then.
Without the wait for `GetUnsaved`, all but the first of one transaction's uploads would have missed it.

An independent test found two weakenings. One was [mark-1](bugs/mark-1.md). And the last stripe's answers were dated by its quorum, which may come 20 s after the first of them, so a beginning that was lost in between was certified
(`answers_that_have_waited_for_a_late_quorum_say_nothing_of_an_uploads_beginning`). Hence the limit of a second, under which a fleet that slow makes its audits as before.

## A round that waits for others gained nothing

[The patch](patches/commit-delay.patch), for c6f2be19, has a round wait while two more last stripes are on their way, for half of what its own has taken and 200 ms at most.
With 64 clients on 2,000 nodes it was switched on and off every 7 s. One node in 41 was counted.

| | on | off | on | off |
| --- | --- | --- | --- | --- |
| `StoreMark` calls for each upload | 71 | 66 | 69 | 106 |
| uploads a second, on about 13 cores of a crowded machine | 21 | 25 | 24 | 17 |

Load makes a round slow, and then four or five uploads share it unasked. Marks are under a tenth of the calls at the peak. With cores to spare the wait would save calls, and cost latency.

## Under load

fleet-peak's uploads ran for 12 s on 2,000 nodes, twice with each program, on 32 cores whose load from other work was 130 to 460. The new one was a dev build with only the changes on this page to its upload path.

| uploads a second | b7cba580 | with three rounds |
| --- | --- | --- |
| first pair; the load tripled between the two | 15.8 | 13.8 |
| second pair, on 17 to 18 cores each | 23.2 | 32.5 |
| in that pair, CPU seconds for each GB stored | 61 | 45 |

That is far from 2.5 times. Nodes take four fifths of the processor, and about nine in ten of an upload's calls are `Put`s. Three coordinators take 0.6 of a core without their writers, and they already commit in groups.
So the rest has to come from [the cost of a call](cost-of-a-call.md).

fleet-rush's calm phase, for 12 s and with no change, had no violation and no failure. But it was far beyond what the crowded machine could do: 817 uploads took 1,929 retries, and their p99 was 37 s.

Two small changes were not measured by themselves. A gateway works a view's margin out once, and a page's rows are encoded whole.

## Not done

- **A lone upload still stores its mark on 327 nodes.** 301 are the hearing's quota, and [fewer](mark-replicas.md) would not meet a revocation's.
- **A delete still takes `FindEdit`.** Its answer could bring the rows too, if every edit's answer had a place for them.
- **An edit of what was edited in the last 2 to 3 s** takes a stamp and the nodes' dates first, as before.
