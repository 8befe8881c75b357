# fill-1: flash with small blobs was far fuller than it showed

**Found by** reading, after [core-3](core-3.md).

**Seen.** With blobs of 1 KB a node's file system was 72% full, and `status` said 23%. Uploads would have stopped with too little room left to replace a node.

**Cause.** `fill` counted slivers' bytes. Each record also has a header, entries, and the rest of its last block, and those only made the disk seem smaller.

**Fix.** A node asks the file system what its slice files and its `log-N` take, and counts that. The share of it that is condemned goes by stripes, and not by bytes.
A `--capacity` is still in slivers' bytes, and the node is as full as the fuller of that and its file system. A plan's forecast allows for the same overhead.

**Test.** `a_disk_of_small_slivers_is_as_full_as_its_file_system_says`, and `scripts/repros fill-1`.

**Cost.** A `stat` of each file, every second on a small disk, and at least every minute.

**Left.** A hard disk's `wal-N` was [not counted](fill-2.md).
