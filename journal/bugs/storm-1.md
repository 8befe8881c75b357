# storm-1: on hard disks Red Stuff missed its bound when leavers with f shards crashed

**How it showed.** On emulated hard disks the change took 62 s, of a bound of 55.5, and 91 s of 79 once every slice was [read back](change-4.md). The grid took 12.8 s of 29.1.

**Causes,** from the disks' counters and a trace of one helper.

1. A helper read a sliver at a time, through the page cache, and each read waited for a turn at the scheduler. Its disk made about 45 seeks a second for 16 MB/s.
2. A batch needs every helper, and a helper that had been idle sat out its editors' burst, or waited behind a scrub that did. Mending only this took the rebuild from 92 s to 87, which may be noise.
3. The bound took the disks for as fast as the repair rate, 60 MB/s. Editors keep them 43% busy, and then they give repair about 26: [storm-2](storm-2.md).

**Fix.** On a hard disk a helper reads a batch's slivers in long requests, which took the rebuild from 87 s to 60. Repair's quarter of the disk is of all the time, idle or not, and scrubbing has its own turn and account, behind repair.
The disks are then 89% busy, so the rest is real work: a helper reads its 880 MB twice, which at 26 MB/s is 68 s. The bound now goes by the disks: 14.5 + 3.8 × 880 / 30 is 126 s. It allows for a second wave of crashes, as it did.

**Tests.** `a_hard_disk_is_scanned_in_one_request_for_neighbouring_extents`, `repair_that_has_been_idle_does_not_sit_out_the_editors_burst`, `repair_does_not_wait_behind_a_scrub_that_waits_for_editors`.

**Cost.** An editor's request waits behind one of repair's more often. On a disk that editors saturate, repair and scrubbing can have a quarter each.

**What is left** is speed. A helper's scan checks the very bytes that it then reads back, and could count for that. As it is, the change outlasts what two workloads allow for, though not its bound:
hard-storm's uploads reach their cap after 70 s, and slow-disks gives a change 120 s.

## Runs

Every run of the referee for this, [storm-2](storm-2.md) and [store-9](store-9.md). All were on five cores, shared with other work, of a machine with a load of 160 to 550. No run lost a blob.
Only the first was of a release build, and none had the fix of [change-7](change-7.md). *Quarter* is slow-disks without its grace, and with a quarter of its disks' speed, repair rate and load, which those cores could carry.

| workload | code | with | the change, of its bound, in s | the referee |
| --- | --- | --- | --- | --- |
| hard-storm | Red Stuff | no fix | **109 of 70** | overdue; uploads reached their cap |
| hard-storm | Red Stuff | the scheduler, and speed tests that left out seeks | **105 of 80** | the same |
| hard-storm | Red Stuff | and long reads | **86 of 78** | the same |
| hard-storm | Red Stuff | all | 89 of 126 | no violation; uploads reached their cap |
| hard-storm | grid | all | 34 of 59 | nothing |
| hard-disks | Red Stuff | all | 105 of 261 | **241 uploads failed, and they stalled for 5.7 s.** The processors were saturated: 165 of them began before the change, and 76 in it, as did the stall. Uploads reached their cap |
| deleting-in-a-change | grid | all but the seeks | 50 of 61 | nothing |
| deleting-in-a-change | Red Stuff | all but the seeks | 58 of 111 | nothing |
| slow-disks | Red Stuff | all but long reads and seeks | **unfinished at 120,** of 326 | **uploads failed:** the processors were saturated, and the disks 60% busy |
| slow-disks | grid | all | **unfinished at 120, of 75** | the same, and the referee itself lagged by 7 s |
| quarter | grid | all | 56 of 80 | nothing |
| quarter | Red Stuff | all | **unfinished at 120,** of 276 | ended there. The successors were ready, and the stayers' disks 96% busy |

All but hard-storm on the grid and hard-disks had 2 ms for each blob, where the bound now has 3. hard-disks on the grid was begun, and stopped in its fill to free the cores.
**slow-disks and hard-disks have yet to pass at full size:** they need a quiet machine.

**An independent check** read the scheduler and the long reads, and made no run of its own. An editor still waits behind one background read at most, and the locks are taken in one order.
In the run of hard-disks, uploads failed nearly as often before the change (95 of 358, in a phase with no repair at all) as in it (76 of 229), so repair's new share is not what failed them.
That doesn't clear it of the stall, nor the speed tests of anything: there is no run of the earlier build under the same load.
