# manual-9: a rebuild deleted strays at once, though their stripe's other slivers could be on the missing disks

**Found by** an independent test of the operator's procedures, as a lead. It was shown only in a test.

**Seen.** A ledger that had gone back has leased a number twice, and the second upload is on most of the listed nodes, as on empty mount points. The operator gives the volume up. The rebuild deleted the certified stripe's slivers under that number, so the missing disks no longer brought it back.

**Cause.** Slivers that lose the vote were deleted whenever they were too few to read.

**Fix.** In a volume that is given up the winner is copied to a new number, and all that has the old one is spared like any fragment.

**Test.** `in_a_volume_that_is_given_up_no_stray_is_deleted`.

**Cost.** One copy of each such stripe. If that can't be put on n − f shards, the strays are still deleted, and named.
