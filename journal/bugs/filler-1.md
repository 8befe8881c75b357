# filler-1: one stale read at a start destroyed acknowledged slivers

**Found by** an independent test of the fixes to the store. The fix of [reap-1](reap-1.md) had caused it, and it was never released.

**Seen.** For four seconds reads gave the blocks' earlier content, on every node. Three blobs of three were lost.

**Cause.** That content was a filler. A start believed it, and freed all that followed.

**Fix.** A filler begins no record, so it is set aside and searched like any other such block.

**Test.** `a_start_that_reads_a_filler_where_a_record_is_by_now_frees_nothing`.

**Cost.** A hard disk again sets the stale end of its last segment aside at a restart.
