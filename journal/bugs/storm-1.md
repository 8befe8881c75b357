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

## Reading once

The change then kept its bound, but outlasted what two workloads allow for: hard-storm's uploads reach their cap after 70 s, and slow-disks gives a change 120 s. Three things read the same bytes again.

- **A helper's scan, and then reading back.** A scan of unread slivers now goes around the page cache and [counts as that](../reading-back.md), and reading back leaves to it what lies ahead.
- **On flash, tables and headers.** Each step of reading back read them anew for each of its slices. They now have a step of their own, and otherwise come from memory.
- **The routine scrub,** whose twentieth of the rate was a third of what these disks had to spare. It waits while a change waits for the node's reading.

Tests: `what_a_helper_has_scanned_is_not_read_again`, `a_scan_hides_no_rot_from_reading_back`, `what_lies_ahead_of_a_scan_is_left_to_it_until_it_ends_or_time_is_short`,
`slivers_are_verified_without_their_lists_and_those_on_the_disk_though_memory_has_them`. The scrub's wait has none.
Cost: a helper's first scan is never served from memory, and its lookups take no turn at the scheduler. Fixity dates stand still while a node reads back. The bound is unchanged.

At full size, and slow-disks without its grace, with the change and its bound in seconds. The machine's load was 180 to 360, and the runs had priority. Those *after* were not of release builds.

| workload | code | before | after | the referee, after |
| --- | --- | --- | --- | --- |
| hard-storm | Red Stuff | 80 of 173, and the cap | 56 of 177, before the scrub waited | nothing |
| hard-storm | grid | 27 of 58 | not run | |
| slow-disks | grid | **75 of 74** | 49 of 69 | nothing |
| slow-disks | Red Stuff | **unfinished at 120,** of 217 | **unfinished at 120,** of 195 before the scrub waited, and of 197 and 196 after | ended there |

One more run, of half of slow-disks and with no priority, starved for processors: 171 requests gave up, and it showed nothing else.

**On a quiet machine slow-disks passes under Red Stuff,** three times of three, in 87 to 104 s. 6b9345b fails it there each time. [The costs](../cost-of-the-fixes.md#slow-disks) has both.

On the busy one a traced release build was again unfinished at 120 s, and ready at 121, of a bound of 219. A successor's rebuilt slivers waited up to 9 s for its store's one writer, which uploads fill with 14 of the disk's 25 MB/s.
That machine leaves the emulated disk idle for a fifth of the time, and the quiet one for a seventh. So this workload has little to spare against its 120 s, though the change keeps its bound.

## The last runs

On a release build of bd5b07af, once each, at full size, and slow-disks without its grace. They had priority over builds and simulations. **None had a violation, a warning, a failed request or a retry.** No stall passed 2 s.

| the change, of its bound, in s | Red Stuff | grid |
| --- | --- | --- |
| fleet-storm | 48 of 66 | 21 of 40 |
| fleet-2000 | 25 of 65 | 15 of 40 |
| storm-400 | 23 of 73 | 20 of 42 |
| hard-storm | 57 of 130 | 24 of 52 |
| deleting-in-a-change | 28 of 114 | 23 of 64 |
| slow-disks | 79 of 180 | 34 of 72 |

## Earlier runs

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
**hard-disks has yet to pass at full size.** Its failed uploads were on saturated processors, which is [C6](C6.md).

**An independent check** read the scheduler and the long reads, and made no run of its own. An editor still waits behind one background read at most, and the locks are taken in one order.
In the run of hard-disks, uploads failed nearly as often before the change (95 of 358, in a phase with no repair at all) as in it (76 of 229), so repair's new share is not what failed them.
That doesn't clear it of the stall, nor the speed tests of anything: there is no run of the earlier build under the same load.
