# order-8: rclone took a lost object for an empty folder, and deleted the last good copy

**Found by** an independent test of the fix of [tools-5](tools-5.md).

**How it showed.** `rclone sync :s3:reels/master.mov copies/` deleted all of that folder, and exited with 0.

**Cause.** rclone 1.60 takes any failed `HEAD` of its source to mean that it is a folder. The listing of `master.mov/` had no lost object, and so was answered.

**Fix.** An empty page of a prefix that is a lost object's key and a slash gets 503.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`. `scripts/repros order-8` runs the script that first showed it.

**Cost.** One more lookup for such a page, while there may be losses. rclone can still make that mistake if a `HEAD` fails for a fault that has passed by the time it lists, with any server.
