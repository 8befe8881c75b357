# Space that stays in use after deleting

**The problem.** One run of `deleting-in-a-change` ended with 6,151 MB on the nodes for 1,408 MB of blobs. **It repeats. The excess is in the nodes' logs, which don't shrink on hard disks, and don't grow with what has been deleted either.**

This is one run of accf3da9's release build, with the workload's own seed, on tmpfs, at nice 10 on a machine with a load of about 100. Its 40 nodes have `--disk-kind hdd`.
Every 6 s a script summed the allocated blocks of each kind of file.

| seconds | slice files, MB | logs, MB | record of edits, MB |
| --- | --- | --- | --- |
| 24 | 2,650 | 2,693 | 18 |
| 49 | 5,615 | 2,705 | 29 |
| 79 | 6,988 | 3,909 | 98 |
| 118 | 5,496 | 4,340 | 123 |
| 130 | 4,256 | 3,105 | 126 |
| 161 | 2,382 | 3,147 | 151 |
| 197 | 2,382 | 3,147 | 159 |

It ended with 5,875 MB for 1,105 MB of blobs, and `not_reclaimed` was its only violation. The change took 52.3 s of a bound of 62.6, and no operation failed.

Compaction worked: the slice files came down to 2.16 bytes for each byte of the blobs. But the logs kept 79 MB a node, and gave back nothing in the last minute.

## It is not for want of a timer

The first guess was that an idle node never flushes what it has gathered, and so can't free its log. That is wrong. Five nodes with `--disk-kind hdd` took 600 MB of blobs three times, and all were deleted each time.
These are one node's files, in one run on tmpfs:

| when | log, MB | segments | other files, MB |
| --- | --- | --- | --- |
| the first uploads | 250 | 7 | 113 |
| all deleted | 175 | 5 | 2 |
| the second uploads | 276 | 8 | 134 |
| all deleted | 163 | 5 | 1 |
| the third uploads | 188 | 6 | 191 |
| all deleted | 188 | 6 | 1 |
| 30 s later | 188 | 6 | 1 |
| after a change | 188 | 6 | 1 |

A node with no slivers has nothing to flush. Its log is a ring of segments of 32 MB: the open one, up to three since the last checkpoint, and up to four spares.
The spares are kept on purpose, since writing over one [halves the cost of a commit](page-cache.md). A timer would turn the others into spares, and free two or three at most.
While long uploads are open the log reaches 1 GB, or an eighth of the file system if that is less.

**Nothing was changed.** That is a fixed cost of 0.001% of a 16 TB disk, and it counts in `fill`. The workload allows each node 16 MB beside its blobs, so with 40 nearly empty hard disks it reports `not_reclaimed`.
The manual didn't mention the log, and [now does](../docs/operating.md#a-full-disk).
