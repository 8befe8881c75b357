# restore-3: a backup answered for a mount point that had once joined

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** Five nodes had first been started without their disks. Two changes later the ledger was lost, and those disks didn't mount. With a good backup the rebuild missed nothing, and gave up every blob.

**Cause.** `presume` let the backup speak for any holder whose memo didn't mention the slice, unless it had no memo at all.

**Fix.** It speaks only for a holder that has missed no change, and is on the disk that the backup has for it. See also [restore-2](restore-2.md).

**Test.** `a_backup_does_not_answer_for_mount_points_that_once_joined`.

**Cost.** None.
