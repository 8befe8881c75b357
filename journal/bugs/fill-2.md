# fill-2: a hard disk that is little larger than its log is fuller than it shows

**Found by** the script of [fill-1](fill-1.md), with `KIND=hdd`.

**Seen.** A file system of 20 MB was 72% full, and `status` said 24%.

**Cause.** A hard disk's `wal-N` took up to 1 GB, whatever is stored. `fill` counted it as it did another program's files: it only made the disk smaller.
So the two differed by more than 3 points only on a file system of under 35 GB.

**Fix.** `fill` counts the log, the index and the checkpoints. The log doesn't shrink when blobs are deleted, so that alone would leave a small fleet that had been emptied refusing uploads.
Its segments are therefore sized by the file system, and it takes at most about an eighth. With the log alone counted, the test's disk was still 3.1 points fuller than it showed.

**Test.** `so_is_a_hard_disk_that_is_little_larger_than_its_log`, which also empties the disk.

**Cost.** A listing of the directory with each measurement. A hard disk of under 9 GB has smaller segments, and so flushes and checkpoints more often.

**What `df` still has beyond `fill`.** Garbage that compaction is about to free, and the record of edits, which only makes the disk smaller. So fill-1's script still fails with `KIND=hdd`, since it looks after 4 s:
on its 20 MB `df` said 42% then and 21% three seconds later, and `status` 18% and 17%. The record of edits was 4 of those points.
In another run it had settled after 15 s at 22% against 15%: 5 points were the record of edits, and 2 were files that awaited compaction. So `fill` is right, as the share of the room for blobs that is taken.
