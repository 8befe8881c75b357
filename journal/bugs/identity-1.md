# identity-1: identity files that made no sense at a start were written over

**Found by** reading, after [last-1](last-1.md).

**Seen.** The ledger came back as its last backup, and for the nodes' first three seconds reads of their identity files gave garbage. Then five certified blobs got 404, and would have been deleted.

**Cause.** [D9](D9.md)'s fix writes such an identity again from the checkpoint, whose mark may be far older. It did so in place, so every node lost the marks that show a ledger which has gone back, and its memo.

**Fix.** The old files are renamed, to `identity-2` and on, and read again like all that is [set aside](../doubts.md). Once one makes sense, the node keeps the marks of both and the newer of all else.
They go then, or after `--delete-after`.

**Test.** `identity_files_that_made_no_sense_at_a_start_are_taken_in_once_they_do`, and `scripts/repros identity-1`.

**Cost.** The new files take a few blocks, from the reserve if need be. A node with no room or no inode for them doesn't start, nor one that has set 127 pairs aside.
While the fault lasts the node has no marks, and counts against f like one with an old disk.
