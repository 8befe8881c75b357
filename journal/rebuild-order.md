# What a rebuild waits for, and what its calls weigh

**The problems.** On fleet-2000 an upload's p99 during the change was 2.9 times calm. On [machines](real-machines.md), a rebuild on
2,000 nodes received 1.325 bytes for each byte, against a bar of 1.25, and showed no progress for a minute.

All runs here are single, on tmpfs, of builds without link-time optimisation. fleet-2000 is cut to 15 s of calm, with 250 blobs preloaded.

## Where the time went

A profile of the whole machine, second by second, cleared most suspects. The switch, the new nodes' starts and the copying cost about
one core. The slow uploads came whenever repair's threads had 11 or 12 of the 32, on top of the editors' 10. That was 277 CPU seconds in
all, 99 of them the 30 rebuilders'. The profile is flat, as [before](storm-control.md): it is waking, with cold caches.

But no helper read anything until 13 s, though the crashes came at 2.

- **Rebuilders paid for copies from the dead.** A batch pays the repair rate before it calls, and every volume had its batches in that
  queue already. So a successor spent nearly all of T on calls that were refused, and each volume learnt of the crash only in its turn. Their
  surveys then went out one by one, and woke every helper again and again. A batch now looks, when its turn comes, whether its plan has
  failed or its source has gone, and if so pays nothing.
- **Each rebuilder began with another volume,** so a helper was asked for everything at once, and nobody's first batch was whole until the
  end. All now go in [one order](../crates/node/src/line.rs).
- **Calls waited for the helper's rate,** and waiting costs beats. They come once in a period of the rota, so a helper may now save up that
  long's budget, at most 2 s, and answer at once.
- **A helper extended one stripe at a time,** with symbols of 2 to 24 bytes in blocks of 64. It now extends all that it has just read.

These went in together (bb564c7), so we can't say what each gave. Latencies are p50 / p99 in ms, of 100 to 220 uploads. "Slower" is the change's
uploads' total time, over what the calm's line through size and latency gives for them; it is steadier than a p99.

| fleet-2000 | calm | change | slower | change, s | repair's CPU, s | segments, millions | CPU s that the host withheld in the change |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 50 / 130 | 98 / 419 | 1.90 | 30.1 | 277 | 4.48 | 29 |
| before, `SCHED_BATCH` with long slices | 51 / 141 | 102 / 332 | 1.97 | 30.0 | | 4.48 | 67 |
| before, `SCHED_IDLE` | 48 / 135 | 87 / 298 | 1.60 | 32.4 | | 4.47 | 83 |
| **after** | 44 / 132 | 72 / 218 | 1.57 | 19.8 | 183 | 2.94 | 5 |
| after, on a host short of CPU | 111 / 363 | 234 / 954 | 2.09 | 31.2 | | 3.73 | 147 |
| after, twice the period, moments rounded to 16 ms | 47 / 125 | 76 / 240 | 1.63 | 25.6 | | 2.97 | 49 |
| the same with `SCHED_IDLE` | 47 / 131 | 62 / 223 | 1.30 | 24.9 | | 2.87 | 16 |

So the one undisturbed run kept to twice calm, and one run proves little. From then on the host withheld about half of the machine's CPU
whenever it was busy, and nothing more could be timed. Three later [runs of the whole workload](benchmarks-earlier.md#fleet-2000-on-tmpfs) did not keep to it: 8.1, 2.5 and 2.1 times calm.

**Not kept.** The longer period cost 5 s and saved no segments. `SCHED_IDLE` for repair's threads helped in both pairs: Linux counts
their processor as free when an editor's thread wakes. But it starves them on a saturated machine, and only a privileged process can undo it. 1c9f8c1 has
a version that watches for starvation and steps forward again. Its only runs are the two under [saturation](#left), so it
was taken out. It is the next thing to try.

The whole of two other workloads had no violation, before or after. The host withheld 47 to 56% of the CPU, so their latencies say little.

| | calm | change | change, s | received for each byte rebuilt |
| --- | --- | --- | --- | --- |
| storm-400, before | 185 / 617 | 467 / 1,413 | 35.7 | 1.08 |
| after | 207 / 806 | 424 / 1,547 | 31.3 | 1.05 |
| handoff-20, before | 687 / 2,858 | 354 / 3,982 | 20.1 | 1.01 |
| after | 172 / 627 | 187 / 574 | 14.0 | 1.01 |

## What a call weighs

From the formats, for one slice and one helper. A slice of 2 MB brings 2,000 bytes of symbols from each.

| field | was | is |
| --- | --- | --- |
| the lost shards, once a pass | a bitmap of up to 126 bytes | [runs](../crates/protocol/src/runs.rs): about 35 for 15 shards |
| the stripes, in each call for symbols | a roaring bitmap of 25 to 50 | runs: about 13 |
| the two sets in a survey's answer, nearly always empty | 18 | 2 |

| received for each byte rebuilt | before | after |
| --- | --- | --- |
| 1,000 nodes of 27 MB, each rebuilder with 1,000 helpers, 500 KB/s | | **1.18** |
| fleet-2000, 6 MB a node | 1.87, 1.89, 1.92 | 1.55, 1.56 |
| 400 nodes of 8 MB, 200 KB/s | 1.20 | 1.16 |

What is left is mostly the survey, and 72 bytes of frame and TLS for each call and its answer. A roster says which slices are ready, so
those needn't be surveyed at all; not built.

## Progress

That last run, in which 8 leavers crash at 2 s and T is 38 s. The coordinator's estimate was not touched.

| at, s | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 | ended at |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: MB left | 60 | 60 | 60 | 60 | 60 | 60 | 60 | 60 | 60 | 27 | 63.8 |
| after: MB left | 59 | 59 | 48 | 32 | 25 | 16 | 14 | | | | 48.5 |
| before: s left, as shown | 34 | 35 | 29 | 23 | 17 | 11 | 9 | 10 | 12 | 3 | |
| after: s left, as shown | 33 | 33 | 21 | 12 | 10 | 9 | 10 | | | | |

Slices are now safe one after another. The time left is still too hopeful midway: 21 s for 30 at 18 s, and 12 for 24 at 24.

## Left

**A saturated machine still collapses.** In two runs of 1c9f8c1 the host withheld half of the CPU, and calm uploads already took 945 / 4,078 and
1,270 / 4,948. In the first, the change took 79 s of a bound of 74, four requests outlasted their 60 s, nodes were counted dead 1,030 times,
and 314,000 connections were dialled where 42,000 are usual. Every blob was still degraded, and none unreadable, when we stopped it. We stopped the second
in mid-change. Neither gave a wrong byte.

Our reading is as before: a node that missed one write needs 900 helpers for it, so 2,000 such nodes need two million handshakes, and even a
[pace](congestion.md)'s floor of 8 a second each is more than the machine has. Missed writes could wait while the processors are
saturated, since their stripes have a quorum. Not built.
