# recovery-6: after a restore, S3 names and tokens were as in the backup

**How it showed.** After a restore and `ledger rebuild`, an object that was answered 200 since the backup got 404, an overwritten key gave its old bytes with 200, and a revoked
token worked again. A backup that lacked only the last second of deletions or revocations passed for the ledger (A4).

**Cause.** Buckets, names, holds and tokens were only in the ledger.

**Fix.** The nodes keep a [record of edits](../record-of-edits.md). Each is stored before it is answered, changes hand the record on, and a rebuild replays what its backup lacks.
If the record has a gap the rebuild gives the times and stops. With `--abandon-edits` it goes on, and drops the older tokens.

**Tests.** `names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore` and the rest of the cluster's `lost_edits`, and `edits` in the tests of `recovery` and `store`.
[recovery-6.patch](../patches/recovery-6.patch) makes the promise check judge names after a rebuild. With it f9ad484 breaks D5, and the fix held it in nine scenarios.

**Cost.** An upload takes one more transaction and one more sync on the mark replicas. Other edits now wait for those nodes too, and get 503 if too few can write.
Migration 10, files `edits-N` on the nodes, four new calls, and a field each in `StoreMark` and `Attest`. A backup from before the upgrade needs `--abandon-edits`. The [journal](../record-of-edits.md#cost) has the figures.

**An independent check** read the fix against each trap of its design, and ran the tests of restores on it together with the later changes to marks. It found no acknowledged name or hold that one rebuild loses.
What it found and mended, each with a test that failed first:

- **The bound had no time for the record.** With 100 MB of it and six new holders, a change that moved 732 bytes took 59 s, where the bound would have been 19.5. That was on five cores of a saturated machine.
  Nodes now report their copies' sizes, and the bound allows for them: 74 s in that case. The rates rest on that one run. It costs a field each in `Vitals` and `Pace`. `the_bound_grows_with_the_record`.
- **A lost history's token could outlast the revocation of its name,** if the backup already had the later token of that name as revoked. `a_name_that_was_revoked_last_has_no_token_of_a_lost_history`.
- **The repository's judge excused any name that was written since the backup.** It now judges names through every rebuild, and lets one undo only a write that was never acknowledged.
  It still judges no released blob after a rebuild, so the tests of restores look for the hold themselves.

It added `an_answer_covers_all_that_a_killed_gateway_had_committed` and `each_of_a_hundred_edits_that_share_rounds_is_on_the_nodes_when_it_is_answered`, which found nothing.
The patch excuses only names that the original did. `a_blob_of_900_mb_takes_at_most_4_kb` rightly leaves the record out, which doesn't grow with the archive, and now limits that separately.
Two lesser things were mended later: [the bound of a rebuild's own change](recovery-6c.md), and [an empty bucket](recovery-6b.md) that a second rebuild brought back.

`full_disks_go_on_taking_deletions_and_none_is_confirmed_that_they_have_no_room_for` and `a_rebuild_that_starts_over_after_its_takeover_loses_nothing` came later too, and found nothing.

**With the replay switched off,** all six of the cluster's `lost_edits` fail, and eight of the fifteen `edits` of `recovery`. Six of the others are about refusing, dropping, expiring or the bound.
The seventh, `a_record_of_many_pages_is_replayed_in_order`, looked only at keys that the backup had right, and now has one that it lacks. With no rows sent to the nodes, the three tests of what they have at an answer fail.
