# ci-1: a sliver that was claimed after a failed sync was gone after a power cut

Lost, on one node. **Found by** CI, where `a_failed_sync_is_not_believed_by_the_next_process` failed once, at seed 11 and step 417.

**How it showed.** A commit's sync fails, and the process dies before it has cut the commit off. The next process replays it and holds one of its slivers, so it would acknowledge a put of that sliver without writing it. After a power cut the sliver is gone.
That seed and step failed once in about 600 runs: the writer's thread decides which call is the 417th.

**Cause.** The failed sync had left out the first block of a record, but not its footer. A replay asks the file system where the data is, and ext4 counts an unwritten block as data while the page cache has it.
So the first replay read zeros there, found the footer, and applied the record. After the power cut the block was a hole, which a replay takes for space that has been given back.

A read around the cache also drops its own 64 KB from the cache, which hid this on most real disks. That doesn't work on a large folio. On ext4 and Linux 7.3, an unwritten block of a file that had been read in order still passed for data after its 64 KB were dropped, and was a hole once the whole file was.
The loss itself was shown only on the disk in memory.

**Fix.** A replay drops each segment from the cache, whole, after it has synced it and before it looks for records. It then sees the holes that every later replay will. The disk in memory now does what ext4 was seen to: it drops unwritten blocks for that advice, and not for advice on a part of a file.

Two other ways were thought through, and not built:

- *Set aside a last record that only its footer names.* That is also what a confirmed record looks like once its header is zeroed, and it would be missing until a search.
- *Write the header again.* The file system reads the rest of the block first, and a disk that gives zeros for a while would have sound slivers overwritten.

**Test.** `a_record_whose_first_block_is_only_in_the_cache_is_not_claimed_and_then_lost` fails every time without the fix. The seed and step of CI passed 10,040 runs with it.

**Cost.** After a restart on flash, the first reads of the newest segments come from the disk.
