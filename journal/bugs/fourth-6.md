# fourth-6: rclone still took a lost object for a folder, if there was one of its name

**Found by** an independent test of the fix of [order-8](order-8.md).

**How it showed.** With any key under `master.mov/`, `rclone sync` of the lost `master.mov` deleted the last good copy, and exited with 0.

**Cause.** Only an empty page of `KEY/` was refused.

**Fix.** Every page is, but for a rescue's.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`, and `scripts/repros fourth-6`.

**Cost.** That folder can't be listed while the object of its name is lost.
