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
