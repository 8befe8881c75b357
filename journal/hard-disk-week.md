# A change within the week on 30 TB disks

The bound for the archive's disks was 9.2 days, and 13.3 with a tenth of the bytes in frames. The aim was 6.

| part | its page |
| --- | --- |
| A folder's small blobs share extents on hard disks | [shared-extents](shared-extents.md) |
| A copy's run is one step of the newcomer's writer | [filling-a-disk](filling-a-disk.md) |
| A new holder takes the record of edits from a node | [handing-edits-on](handing-edits-on.md) |
| `epoch plan`, `status` and an alert forecast the fill | [room-between-changes](room-between-changes.md) |
| A node that starts loads no emptied lease | [D12](bugs/D12.md) |

The work brought [stale-removal](bugs/stale-removal.md) and [two-waits](bugs/two-waits.md) to light.

## What a second reading changed

It was written as one patch, and then read for ways to lose data before it was merged.

| found | done |
| --- | --- |
| A step could now be 15.5 MB, and after a lost index only a file's last 16 MB are checked for tearing. That left half a megabyte for the table. But an extent of small blobs with every other one deleted is 128 pieces, so a table can have megabytes. A node would then have vouched for torn slivers until it read them | The 16 MB end where the table begins. `a_long_table_hides_no_torn_sliver_of_the_append_that_it_ends` |
| The speed test charged one seek for a piece, and not two. That shortened the bound by a third, on the strength of counted seeks. [One seek had once made a change late](long-runs.md#the-bound) | It charges two, as before |
| A blob that shares its extent counted 1 ms, though the arithmetic for decodes gave 1.5 | It counts 1.5 |
| No storm had shared extents, since each upload there names a folder of its own | The storm `shared-extents` has 600 blobs of all sizes in two folders, and f crashes |
| The fix for two-waits had no scenario | None was found, and it stayed a patch |

Read and found sound: the ledger's rows, which go by owner and place; a first load of a live set that meets a coordinator that lags, or a lease that is emptied meanwhile; and pages of edits from before a rebuild, from a stale ledger or from version 12. A fleet at version 12 uses none of the three.

Stress then found two faults. One test wanted a blob gone at once after a catch-up, though a purge in the ledger's last seconds is [made again](catching-up.md). And a successor whose predecessor had just crashed didn't ask the next node for the record until its next turn.

## The aims

| | |
| --- | --- |
| a change of frames within 1.3 times one of masters | met: 0.95 to 1.20, from 3.6 to 4.9 |
| a new disk fills at 100 MB/s, or 70 with many disks | missed: 87 to 91, and 61 to 67 |
| a bound of 6 days | missed: about 8.6 at the rate that an emulated disk reports |
| the control plane at 10,000 nodes and a billion blobs | not shown |

## The control plane

`archive control --seconds 10` ran with the dev profile, on a machine that other work kept at a load of 400 to 1,300. No wait means anything there. An idle coordinator took 0.11 and 0.16 cores with 2,500 nodes, and 0.22 with 5,000, where [an earlier run](control-plane.md) had 0.51 with 10,000. That is no more than linear.
The run of 5,000 ran out of its 20,000 open files when nodes joined, and that of 10,000 never got an answer from its ledger in time. So no change was measured, nor real gateways' rows, nor a billion blobs.

By reading, one cost goes by gateways times nodes: each renewal of a session passes over every node's vitals three times, for `has_losses` and `has_hard_disks`. With 200 gateways and 10,000 nodes that is 3 million steps a second, so it was left.
