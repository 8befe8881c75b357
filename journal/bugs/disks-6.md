# disks-6: a node that restarted with no free inodes could never delete

**Found by** an independent test of a node under faults of its machine.

**Seen.** Two nodes restarted on an ext4 with no inodes left. They kept all their deleted slivers, and uploads got 503.

**Cause.** Each run begins a new segment, which a removal's record needs. The reserve gave blocks, and no inode.

**Fix.** When the reserve has no more to give, its file becomes that segment.

**Test.** `a_store_that_starts_with_no_free_inodes_can_be_emptied`.

**Cost.** None. If another program takes every inode that is freed, and the node restarts again, that is [D10](D10.md).
