# core-1: while old blobs were being deleted, repair never fell back

**Found by** an independent test of the core.

**How it showed.** An added node died, and one old blob was deleted every two seconds. After 150 s its successor had stored nothing, and the change, whose bound was 14 s, had given up on it.
The same happened with a leaver that offered its slivers and delivered none. All healed within seconds of the last deletion.

**Cause.** Every fallback of repair goes by the time since the last progress, and `Progress::note` took any shrinking of the oldest missing set for progress. A stripe that is deleted leaves that set too.

**Fix.** Only an arrival is progress. `Node::review` first takes out of the set what is no longer wanted, which is stripes that are not live and slices that have moved away, and the clock is set back only if some of the rest is on the disk.
If all of the oldest set is deleted, the clock runs on for the next. The node's `stalled` flag already went by what a pass had stored.

**Test.** `a_deletion_is_no_progress_of_a_repair`.

**Cost.** None while slivers arrive. If all that was stuck is deleted, the next pass may use a costlier method than it needs.

A source that trickles still counts as progress, and is gone round in [another way](handoff-2.md).
