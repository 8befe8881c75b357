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

## Timed

Release builds of 8a78b3d5 and 65d80776 took turns, three times each, on an idle machine of 32 cores, with `read-back-turns=8 scale-model=true repair-rate=200MB`. Each round had its own seed. Five clusters ran side by side: these two, a variant of the first, and those of [shared-extents](shared-extents.md#timed).
To fit the time, `big-slices` took in its bytes in 56 s and not 70, and the calms were 8 and 25 s and not 20 and 55. No run had a violation.

| | 8a78b3d5 | now | the aim |
| --- | --- | --- | --- |
| `big-slices` fills at, MB/s | 76.9, 76.2, 76.7 | 86.9, 91.2, 86.6 | 100, **missed** |
| the newcomer's seeks a second, while it copies | 52 to 54 | 37 to 39 | |
| `hard-disks` fills at | 59.2, 63.2, 65.2 | 61.1, 62.6, 67.2 | 70, **missed** |
| its uploads' p99 in the calm, ms | 342, 436, 458 | 317, 449, 295 | no worse |
| and in the change | 406, 328, 408 | 554, 399, 374 | |
| their ratio | 1.19, 0.75, 0.89 | **1.75**, 0.89, 1.27 | 1.3 |

So whole runs are worth 13 to 20% with large slices, and nothing that shows with small ones. A p99 in the change is the worst of 41 to 67 uploads. It was higher in two rounds of three, which may be the longer step. The median was 154, 124 and 165 ms, and is 176, 126 and 171.
An earlier 64 MB/s was of a crowded machine.

## What is left

In the middle of `big-slices` the newcomer writes about 105 MB/s. The rest is lost in the first two seconds and the last two, of 14 to 16, and would be nothing in a change of days.
**Both disks are then nearly saturated:** the newcomer is 83 to 87% busy, and the leaver 85 to 89%, with 45 to 47 seeks a second. So no scheduling can gain over a seventh. Only fewer seeks can, and at both ends at once.

We tried [three switches](patches/fill-switches.patch). Each figure is one run, beside the same seed's without it.

| | fills at, MB/s | without | the leaver's seeks a second | what it would cost |
| --- | --- | --- | --- | --- |
| files grow by a quarter, up to 32 MB, and not by a sixteenth, up to 8 | 88.4 | 86.9 | 39, from 45 | four times the space that is reserved and unused |
| eight runs under way, and not four | 86.0 | 86.9 | 46, from 45 | 64 MB on a new holder |
| background requests of 4 MB, and not 2 | 91.8 | 91.2 | 50, from 47 | an editor waits up to 10 ms longer |
| all three | 96.5, 88.6, 91.2 | 91.2, 86.6, 86.6 | 43 to 49 | |

We had guessed that the two ends kept each other waiting, and that more runs under way would cure it. They gained nothing. Together the three gain 2 to 6%, which doesn't reach 100 or pay for them, so none is merged.
By arithmetic, steps of 30 MB would save the newcomer a tenth, and make an upload wait up to 180 ms for it. Committing uploads in the middle of a step would cut that wait to about 35 ms, for two more seeks each time. Neither was tried.

## The bound

The speed test charges two seeks for each 2 MB, or 77 MB/s, times what editors leave. That is about 60. A copy now beats it well. But the bound is for f crashes, when every survivor reads nearly all that it has, and neither that nor reading back has become quicker. So T is as it was.

`the_archives_bound_is_under_six_days_only_if_frames_share_extents` has the plan's formula for 2,670 disks of 20.7 TB: 6.0 days at 100 MB/s, of which 2.1 are seeks for extents, and 7.7 at 70.
By the same arithmetic it is 6.6 days at the 87 that was measured, and **about 8.6 at the 60 that such a disk reports. The aim of 6 is missed.**
