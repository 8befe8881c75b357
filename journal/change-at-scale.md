# Why editors felt a change on 2,000 nodes

On fleet-2000 the uploads' p99 in a change with crashes was [11 to 30 times](fixed-cost-figures.md) the calm one, where the bar is 1.3.
**It is now [3 to 5](fleet-figures.md), so the bar is still missed. On cores that are already full, the change still outlasts its bound.**

## Method

The load checker ran under `perf record -a -g`, with samples summed by second, by role and by thread. Temporary lines in the gateways timed each call to the ledger,
each round of marks and each quorum. Runs were interrupted once the change had finished, **so none had the final read-back or `fsck`.**
Timings are of `--profile quick` on an idle machine of 32 cores, on the grid and tmpfs. Counts marked *shared* are from a busy machine, whose latencies say nothing.

## What a slow upload waits for

The ledger. In a run whose slowest upload took 8.6 s, p50 / p99 in ms:

| | calm | in the change |
| --- | --- | --- |
| a stripe's quorum | 7 / 79 | 18 / 177 |
| a round of marks | 12 / 76 | 31 / 211 |
| a call that takes a transaction | 7 / 126 | **142 / 3,102** |

It happens in the seconds in which no core is idle. By reading, a transaction on SQLite passes between threads many times while it has the lock, and each of those then queues.
The calm takes 12 cores. So the change must never take the other 20, and its bursts matter more than its total.

## What took the processors

| cause | how much | remedy |
| --- | --- | --- |
| Each switch drew every node's watchers anew | 13,000 dials in four seconds, on editors' threads (shared) | a hash ring: 4,700 |
| All nodes read their logs back at once, and newcomers began all volumes | nodes went from 9 cores to 17, which was all that they could get (shared) | a start that is spread over 8 ms a holder |
| A pass decoded 1,000 addresses, and made a link for each, up to three times | newcomers' repair took 28 CPU s (shared) | packed rosters, and links made on use: 20 |
| Sums were paid for on arrival | at 500 KB/s, half of a rebuild was asked for at once | they wait for the rate first |
| An XOR made Reed-Solomon's tables, on processors without GFNI | survivors took 76 to 82 CPU s | a plain XOR: 45 to 53 |
| An epoch's first round of marks encoded 2,560 slices for each replica | not measured apart | encoded once, and decoded only if new |

The watchers, the rosters, the sums and the start of reading back went in together, and were not timed one by one. The control plane and an upload's rounds changed meanwhile too.
Queries about moving shards now go in helpers' time slots, so that volumes which begin apart may still share them: 16,000 to 20,000 calls, for 19,000 to 22,000.

## Every run

Uploads' p50 / p99 in ms. Each change had 114 to 162 uploads, but for fleet-storm's 253. A star marks the first run on a fresh machine.

| fleet-2000 | calm | change | ratio | the change, s |
| --- | --- | --- | --- | --- |
| without the plain XOR and the volumes' spread start * | 135 / 461 | 2,268 / 8,337 | 18 | 23.9 |
| the same | 120 / 388 | 295 / 1,798 | 4.6 | 17.2 |
| the same, with `SCHED_IDLE` for repair | 114 / 404; 111 / 337 | 275 / 1,083; 214 / 919 | 2.7; 2.7 | 17.7; 17.9 |
| **as it is** * | 120 / 512 | 375 / 3,770 | 7.4 | 17.7 |
| **as it is** | 106 / 329 | 153 / 809 | 2.5 | 18.1 |
| with time slices of 0.1 ms for coordinators | 99 / 297 | 171 / 661 | 2.2 | 17.3 |
| and of 4 ms for repair | 98 / 319 | 153 / 457 | 1.4 | 18.4 |
| with `SCHED_IDLE` for repair | 101 / 336 | 157 / 456 | 1.4 | 16.8 |
| with the patch below, seeds 14, 3 and 4 | 92 / 277; 91 / 244; 95 / 273 | 135 / 548; 183 / 651; 207 / 1,182 | 2.0; 2.7; 4.3; pooled 3.7 | 17.8; 17.9; 19.5 |
| storm-400, as in the first row | 74 / 189 | 93 / 235 | 1.2 | 22.2 |
| storm-400, with the patch | 61 / 160 | 88 / 312 | 2.0 | 22.0 |
| fleet-storm, with the patch * | 106 / 423 | 279 / 4,613 | 11 | 36.5, of a bound of 40 |

Ranges' p99 went from 68 to 153 ms in the run as it is, and from 23 to 101 and 115 on storm-400.

All three first runs were far worse just after the switch, when nodes took 18 to 23 cores and not 15. A guess is that reading back touches memory which the virtual machine has never had.
On the shared machine such page faults were 13 of the 25 CPU s that its threads took.

## Not kept

- **Smaller reads of the log,** against those faults. They took more requests than the store's test allows.
- **`SCHED_IDLE`, or longer time slices, for repair.** Each gave 1.4 in its one run, which is within what one run can differ by. The first starves repair on a full machine.
  The second (`sched_setattr`, from Linux 6.12) keeps repair's weight and needs no privilege, but [three more runs](fleet-figures.md#changes) showed no gain. [The patch](patches/repair-scheduling.patch) has both.
- **Giving repair the editors' priority while it is starved:** [the patch](patches/repair-priority.patch). On busy-change repair then had about two of the four cores within four seconds of the crashes,
  where it had had under one for 14. But the calm already fills those cores on this machine, and with or without the patch the change was unfinished after 70 s, and uploads gave up.
  An earlier run without it took 41 s, of a bound of 28. Editors' admission has to give way too.

## What is left

The nodes' part of this has [since been cut](sums-at-scale.md).
Beside the calm's work, a change takes about 50 CPU s on survivors' repair threads, 25 on newcomers' and 20 on coordinators.
Thirty crashes cost 35,000 dials, since each extent's sums have other terms, and connections are half of the survivors' work. The worst seconds are the two after the crashes.
A link closes after a minute unused, but nothing bounds their number: the median node had 45, and the busiest 1,159 (shared).
