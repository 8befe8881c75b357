# D10: a full node can be left unable to delete

**Open.** No data is at risk, and the node goes on serving reads.

**How it shows.** Another program takes each block that the [reserve](../full-disks.md) gives up, or that a removal frees, until the reserve is gone. Removals then fail, even after that program has stopped.
A nearly empty store on a full XFS has refused them too, probably because the least reserve, 64 KB, is too little to make a file there.

**Cause.** A removal is recorded before anything is freed, or a crash would leave the node vouching for holes. The record needs a block.

**The way out** is to free a little of that file system, and removals go on by themselves. The test shows it with two blocks. Adding nodes also gets a full fleet out.

**Fixes that were weighed.** A larger reserve only makes the rival win more races. A removal doubles what it takes at each try, so 1 MB for 64 KB is four more.
A journal of removals that is written over in place would do, but is a second log to recover, and a mistake in it would lose data where this bug loses none.
Allocating the log's next blocks beforehand doesn't do: the rival takes what each removal frees, so those run out as the reserve does.

**A fix that was tried.** With no reserve left, a removal freed first and was recorded afterwards. A mark on the reserve had the next start audit every file, in case of a crash in between.
It passed the test below and a crash at every step, but failed `soak_with_every_fault_together`, and was not kept. After such a crash the slivers that had gone count as rot, the count of stored bytes can be a little out,
and a salvage may bring some back. That test allows none of these.

**Test.** `a_full_disk_whose_reserve_has_been_drained_can_still_be_emptied`.

**The calls of full nodes** were the other half of D10. Each asks its peers every 2 s what they have. That is by reading, has not been seen to refuse or delay anything, and takes thousands of disks that are full to the last byte, where uploads stop at 80%.
