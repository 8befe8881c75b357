# Filling a hard disk

**The problem.** A new disk filled at 51 to 80 MB/s beside editors. A change of 30 TB disks fits six days only at 100. [Long runs](long-runs.md) had left the newcomer's writer as the limit.

## What each request costs

We logged every request of the emulated disks (200 MB/s, 8 ms a seek) in `big-slices`, where each has the load of one of the archive's. The machine had a load of 400 to 800, so only counts and the disks' busy time mean anything.
In the calm 8a78b3d5's disks were 27% busy, with 27 seeks and 17 flushes a second. Read off six seconds of one disk's log:

| for editors | seeks a second | what sets it |
| --- | --- | --- |
| commits of the log | 9 to 10, and as many syncs | one in 100 ms, however many uploads share it |
| marks, the node's own too | about 3 | one sync for an upload, and two for the identity. The test empties the page cache, so those read a block too |
| reads | about 4 | one for each extent |
| spot checks | about 4 | 16 probes in each `dead-after` |
| checkpoints | about 3, by arithmetic | one for each file, and five more, in each 96 MB |

Each byte is also written twice, which is 4% of the time. **None of this was cut.** The largest part is the interval between commits, and a longer one is added to every upload's wait.

| for a fill | before | now |
| --- | --- | --- |
| a step | 8 or 9 MB of a run of 15, with three seeks | the whole run, with the same three |
| the rest of a run | 1 MB in a step of its own, or with the next run, for another seek | none |
| copying a step into the page cache | the disk waits | it starts on the first 3 MB |
| joining a run's requests, at the leaver | between them | while the next run is read |

A step may not pass 16 MB, since only so much is checked for tearing after a lost index. A step of sums is as long as it was, since those lie in many files. An upload that needs a newcomer now waits up to 105 ms for it, and not 70.

| 1,400 MB, one run each | seeks | flushes | busy, s | MB for each busy second |
| --- | --- | --- | --- | --- |
| the newcomer, 8a78b3d5 | 1,018 | 802 | 15.6 | 92 |
| now | 744 | 539 | 13.3 | 107 |
| the leaver, 8a78b3d5 | 645 | 35 | 12.3 | 117 |
| now | 670 | 47 | 12.4 | 112 |

Those include the editors' requests for over 20 s. The steps save the seeks. The last two changes can only save idle time, and were not run apart.

## The bound

The speed test charges two seeks for each 2 MB, or 77 MB/s, times what editors leave. Both ends of a copy now take about one, *with* the editors' own. But reading back takes one or two, and no timed fill has kept up with one, so the bound is as it was.

`the_archives_bound_is_under_six_days_only_if_frames_share_extents` has the plan's formula for 2,670 disks of 20.7 TB: 6.0 days at 100 MB/s, of which 2.1 are seeks for extents, and 7.7 at 70.
**Such a disk reports about 60.**

## Not tried

- **Longer allocations,** for the leaver, whose files here lie in pieces of about 4 MB. A real archive's have 8, so it would mostly flatter the scale model, and cost small disks space.
- **Committing uploads in the middle of a step.** It would cut their wait to about 35 ms, for two more seeks each time.
