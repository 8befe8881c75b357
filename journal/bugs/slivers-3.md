# slivers-3: a dead disk answered from the cache, so its errors counted as damage

**Found by** an independent test of the store.

**Seen.** On ext4 with `data=journal`, or btrfs with compression, 5 s of I/O errors lost 10 blobs of 10.

**Cause.** Those file systems serve `O_DIRECT` from the page cache, which always has the identity. So the disk seemed to answer, and each sliver that failed was forgotten.

**Fix.** Such slivers are only [doubted](../doubts.md). And each read that is meant for the disk drops its pages first, so that the probes, the scrub and reading back don't verify memory.
A page that the file system's journal still holds can't be dropped. A direct read that comes short, as over a network, is no longer taken for the file's end.

**Test.** `reads_that_lie_for_a_while_cost_a_running_store_no_sliver`, whose disk always answers for the identity.

**Cost.** One more system call for each such read.
