# fill-2: a hard disk that is little larger than its log is fuller than it shows

**Found by** the script of [fill-1](fill-1.md), with `KIND=hdd`.

**Seen.** A file system of 20 MB was 72% full, and `status` said 24%.

**Cause.** A hard disk's `wal-N` takes up to 1 GB, whatever is stored. `fill` counts it as it does another program's files: it only makes the disk smaller.
So the two differ by more than 3 points only on a file system of under 35 GB. `fill` still reaches 80% before the disk is full, and 100% when it is.

**Open.** Counting the log was weighed, and not tried. It doesn't shrink when blobs are deleted, so a small fleet that had been emptied would go on refusing uploads. A fix has to size the log by the disk.

**Test.** `so_is_a_hard_disk_that_is_little_larger_than_its_log`, which is expected to fail.
