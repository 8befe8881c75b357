# leavers-rot: a retiring node's restart brought the margin back, though its rot was not healed

Wrong answer. It was reported as disks-1. In 0.3.0. **Found by** an independent test.

**How it showed.** A leaver had rot that its failing disk couldn't record, and the margin was 0. After a restart the margin was full, and nobody else had those slivers yet.

**Cause.** `require_read_back` marked only the slices that a node holds, and a leaver holds none.

**Fix.** The slices that rely on it count as lacking until their successors have healed. A node also keeps its list of damaged copies when it leaves a ledger that has been fenced.

**Test.** `rot_that_a_leaver_may_have_forgotten_counts_until_its_successor_has_healed` and `rot_in_a_kept_copy_still_counts_after_a_catch_up`.

**Cost.** All of such a leaver's slices count against f for the rest of their handoff, and not only the rotten ones.
