# rebuilt-hold: after any rebuild, deleting an older object freed nothing

**Found by** reading the rebuild for what it costs at 40 PB.

**How it showed.** The ledger was rebuilt from a recent backup, with every node. Objects that were deleted afterwards were still served by their IDs when their grace had ended, and their space never came back.

**Cause.** Every rebuild gave every blob the hold `(rebuilt)`. That dates from before the record of edits, when a rebuild knew of no hold that was newer than its backup.

**Fix.** The hold stands for holds and names that may be lost, so it goes only where one may be.

| the rebuild | gets the hold |
| --- | --- |
| has every edit | a blob that has no reference, and that neither the backup nor any row lets go |
| has a gap, no record, or lacks over f shards of a volume | every blob, also one that has a name: a lost hold would matter once that name is deleted |
| replays past an earlier rebuild that lacked the last edits, or that began the record | every blob, since no row has the holds which that one gave |

| option | why not |
| --- | --- |
| Begin the grace of a blob that has no reference | The record is whole only for what was acknowledged. A wrong guess here loses a master, and the hold costs the space of an upload that failed in its last step. |
| Record each `(rebuilt)` hold | 40 million outcomes on each of 1,000 disks. |
| Drop earlier rebuilds' holds in the upgrade | Nothing says whether those rebuilds lacked edits. |

The last row of the first table was not in the first design. The tests' own rig showed it: its first rebuild has no record, so a second one from no backup would have freed a blob that had been named and unnamed since, though the first had held it for somebody.

**`ledger drop-holds`** drops the holds of earlier rebuilds. It leaves a blob's last reference unless it is told otherwise. It uses the calls that `ls` and `rm` make, 64 at a time, so it needs no new edit and works at version 12.

**Tests.** `with_every_edit_only_a_blob_that_nothing_explains_is_held`, `a_rebuild_that_has_every_edit_adds_no_hold_and_revives_no_deleted_blob` and `an_admin_drops_a_rebuilds_holds_but_a_blobs_last_one_only_on_purpose`.
`no_blob_is_freed_whose_hold_may_be_in_a_gap` and `nor_one_whose_hold_was_lost_before_the_record_began` guard the other side.
