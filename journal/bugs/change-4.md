# change-4: rot added up over epochs that were each within f

**How it showed.** f shards were damaged in each of three epochs. Every change finished, `status` showed the full margin, and then the blob was lost.

**Cause.** Readiness came from the index alone, so a finish renewed the budget of f though nothing had been read. The simulator ended every rot with an `fsck`, which hid it.

**Fix.** After each switch every holder reads back what it held then, and the change waits for that. [The design](../reading-back.md) has the options.

**Tests.** `rot_that_nobody_reads_is_healed_by_the_next_change_*` (real processes, both codes), `rot_that_nobody_reads_does_not_add_up_over_the_epochs` (simulator),
`rot_within_f_in_each_epoch_loses_nothing` (model), and those in `fleet/reading_tests.rs` and `scrub/read_back.rs`. The simulator's ordinary seeds no longer run `fsck` after rot.

**Cost.** Every change reads all that is stored once: 65 PB a week on the grid, and 94 under Red Stuff. The bound gains one T, and a change that moves nothing takes about T.
A hard disk may hold 12 TB for a weekly epoch on the grid, and 7.9 under Red Stuff. A node that misses a change, or returns with an old disk, counts against f until it has read all that it holds.
`NodeAssignments`, `Readiness`, `Vitals` and the ledger's packed committee each gain fields at their ends. An older ledger reads as one with nothing left to read.

## Measured

It caused [change-18](change-18.md). These are single runs with real processes, on six cores of a machine that other work kept busy. One leaver crashes in each.

| | | the change | its bound | the longest stall of uploads; of reads |
| --- | --- | --- | --- | --- |
| 20 emulated hard disks of 730 MB, Red Stuff | without reading back | 54 s | 49 s | 2.0 s; 0.9 s |
| | before the fix of change-18 | over 120 s | 60 s | |
| | now | 75 s | 60 s | 1.3 s; 1.0 s |

**An independent check** followed a slice's reading through restarts, swapped disks, superseding switches, giving up, a rebuilt ledger and an upgrade, and found two ways for it to count too early. Both are fixed.
A slice counted as read while it still lacked what the reading had found. A disk that takes no writes forgets a rotten sliver only in memory, so after a restart the slice was whole by its index, and was not read again.
Now it counts once it has healed, and a node that restarts before then reads it again (`a_holder_that_restarts_before_it_has_healed_what_it_found_reads_again`).
And a refused read was taken for rot if the node lacked another sliver of the stripe (`a_refused_read_is_told_from_rot_though_another_sliver_of_its_stripe_is_lacking`).
The simulator's case `checked-rot` keeps the workload that the ordinary seeds had, with an `fsck` after each rot. A change that is running at an upgrade finishes as it began, without reading.

A successor that restarts while it is rebuilding reads again all that it had rebuilt. Healing could leave no time for reading: [change-19](change-19.md).

In the first three the crashed leaver had a twentieth of the shards, and the helpers' disks were the limit: 83% busy now, and 66% without reading back. On 40 disks the rebuild alone took 90 s, and the nodes that didn't help had read back in 50.
Both late changes with this fix gave up on a sound stayer or two. That was [storm-1](storm-1.md).

**2,000 fresh seeds of `--rot`** ran on 792a0ca, from 9500100: 19,980 epochs and 62,875 faults. 1,998 passed, and lost nothing. Two ended at a late change, before their last `fsck`: [change-23](change-23.md).
