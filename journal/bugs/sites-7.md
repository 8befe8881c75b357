# sites-7: moving in failed for objects of another storage class

**Found by** an independent test of two sites.

**How it showed.** The manual's `rclone copy --metadata` got 501 for an object of the class `REDUCED_REDUNDANCY`.

**Cause.** A recent rclone passes the class on, and only `STANDARD` was taken.

**Fix.** Every class of S3's that can be read at once is taken, and stored as `STANDARD`. The manual's command also sets the class, for archived objects and other stores' names.

An object with nearly 2 KiB of metadata still fails once rclone has added its own, as it would on S3.

**Test.** `test_every_write_takes_a_class_that_needs_no_restore`.

**Cost.** A listing gives `STANDARD`, and not the class that was asked for.
