# upgrading-9: nodes that had retired under an earlier version got shards again in a rebuild

**Found by** an independent test of upgrading.

**Seen.** Nodes with the join secret retired under d0dc5ecb, after the last backup. The new program's rebuild gave them their full share, and erasing them, as `status` had offered, lost the archive.

**Cause.** Only new memos say that a node has retired, and the record has only the retirements of nodes with secrets of their own.

**Fix.** A node with the join secret whose memo is an old one, and gives it no slice, counts as retired. The rebuild names it.
For 6b9345b, which wrote no memo, see [again-2](again-2.md).

**Test.** `nor_with_one_that_retired_before_memos_said_so`. Its script needs d0dc5ecb's program in `$OLD_SHARDTIDE`.

**Cost.** A node that was only waiting for its first shards then needs `retire --undo`.
