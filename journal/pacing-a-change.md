# Pacing a change

**The problem.** A change took every idle core for some seconds, however many there were, and uploads' p99 rose with it. On 2,000 nodes [it kept 26 of 32 cores busy](tail-latency.md#when-the-slowest-uploads-fall) in seconds 4 and 5,
was nearly idle from second 10, and had a bound of 40 s. Three rounds of priorities had not helped, since an upload wakes a thousand nodes at once and so uses every core that is free.
At the other end, [a full machine](where-time-goes.md) never finished, because repair had a tenth of an editor's weight however late it was.

So a change should take less at a time while it has time to spare, and an equal share when it has none.

## The design

[One function](../crates/node/src/pacing/speed.rs) gives each part of a node's work a speed. It replaces the stagger.

| | when |
| --- | --- |
| wait | before its place among the fleet's starts. Those are spread over 8 ms a holder, as before, or with editors over 20 ms a holder, half of the bound, or the spare time, whichever is least |
| half of the repair rate | editors are served, the processors are two thirds busy, a fifth of the time left is spare, and the work would take over 30 s |
| the full rate | otherwise, and always for a shard that has failed |
| behind: the full rate, at the editors' priority | no time is spare. A helper can't see its callers' progress, so it is behind in the bound's second half |

**Spare time** is what is left when the work has been done *and* f nodes have crashed just now. For a successor that keeps dead-after, 9.5 s, and half as much again as its work. For a node that reads back it keeps one scan for helping, and 8 s to report.
The bound is unchanged.

- **A volume has the same place on every node.** Before, a node began its nth volume at the nth place, so a volume's rebuilders began seconds apart, and over a longer spread they would not have shared their decodes.
- **The coordinator says which volumes can be copied.** A volume that hasn't begun has no roster, so it could not know that its leaver has died. All others keep the short spread.
- **Connections no longer yield.** A thread can't raise its priority again without a privilege, and a connection can't move to another runtime. So they have an editor's weight, under `SCHED_BATCH`, and only reads and arithmetic have two pools.
- **Reading back on flash stops waiting for a pause in repair** once it is behind. By reading the code, that is what held the full machines up: their reads for repair waited for threads, and so never paused. It was not reproduced.

## What was ruled out, by reasoning

- **A rate of the slivers left over the time left.** A successor learns sizes only as it copies. If frames come first and masters last, it spends its time on the frames. Half of the rate needs no estimate: the bound assumes two fifths.
  The estimate only ends the slowing early.
- **Waiting only while editors' calls queue.** All nodes decide at the same heartbeat, from the calm's figures, and would all begin. So any editor lengthens the spread, which costs a real fleet 12 s. Only the half speed, which can cost days, needs busy processors.
- **A fixed place, cut short when the spare time ends.** All who are late in the order would begin at that moment. The places are scaled into the spare time instead.

## The record of edits

`perf` on 2,000 nodes showed its rows being read *and written* a byte at a time, on the editors' threads. A page was copied whole only if all its rows had 128 bytes, to avoid one length that the format escapes, and usual rows are shorter.
Now only a row of that one length is written by the byte. Reading back decodes [only a page's span](../crates/protocol/src/page_span.rs), on repair's threads. It still reads every block from the disk, and checks its checksum.

## Measured

**Processor time,** by `perf`, beyond the calm's. Both are single runs of lightly optimised builds on a machine with a load of 100 to 400, so they are only a guide. 400 nodes had a light load, 32 left, and 30 of those crashed.

| | the change, s | dials | CPU s | repair's threads on the nodes that were there | on the new ones | blocking threads, mostly the record of edits |
| --- | --- | --- | --- | --- | --- | --- |
| before | 23.7 | 22,200 | 78 | 41 | 12 | 6.2 |
| paced, with the record copied whole | 15.6 | 10,100 | 27 | 12.5 | 3.0 | 1.1 |

Only the last column is surely the code's doing. The dials suggest that the first run's starved connections passed for failures, and the machine was not equally busy in both.
One run of the old program on 2,000 nodes showed that loop plainly: late copies were gone round, failed sums had everyone asked, and the change took 166,000 dials and 690 CPU s. Of those, 94 were the record's, on blocking threads.
No run of the new program on 2,000 nodes could be had on that machine. What is left on 400 is flat: no function has over 4% of repair's time. [The floor](sums-at-scale.md#the-least-that-it-can-cost) is 10 to 13 CPU s for 2,000 nodes.

**fleet-rush,** release builds on a quiet machine of 32 cores, uploads' p50 / p99 in ms:

| | calm | change | the changes, s, of a bound of 45 or 46 |
| --- | --- | --- | --- |
| before | 523 / 894 | 3,797 / 21,375 | 39; 40; 36 |
| this alone | | p50 over 3,000 | 33; 32. A first run was disturbed, and collapsed |
| with read leases, forked nodes and the new admission | 455 / 840 | 1,118 / 2,712 | 29; 30; 29 |

So by itself it shortens that change, and doesn't cure its backlog: the calm leaves too few idle cores for any pace. Those runs also halved the speed of short work, which has since been dropped.
A test that holds a change to 15 s under its bound could have failed by it on a busy machine, and the spread already covers such work.

## A pass's brief and outcome

A pass had ten atomic flags, and its loop four variables beside them. Now [`Course`](../crates/node/src/heal/course.rs) turns how things stand into a `Brief`, the pass returns an `Outcome`, and what to do about an offered copy is a function of the brief.
[One table](../crates/node/src/heal/speeds.rs) has all that is measured of peers. No behaviour was meant to change.

**It is not yet one function from what is missing to copies, sums and decodes.** The driver still interleaves its queries with those choices, and there are still four rules for calling a peer slow: for copies, sums, decodes and symbols.
Each has its own evidence, since a holder sees only its own calls. Merging them changes behaviour, and [two earlier tries](slow-helpers.md#what-failed) at a simpler rule failed.

## Left, and not built

- **Don't go round a leaver while this node's own processors are full.** That is the loop above. Connections now starve less, but nothing breaks it.
- **Small fetches for repair from the page cache,** as [this patch](patches/cached-repair-reads.patch) does. It saves a helper two wakings.

Since then a rebuilder [asks about fewer shards](what-a-change-waits-for.md), and [a machine's successors are scattered](planner.md#the-design).
