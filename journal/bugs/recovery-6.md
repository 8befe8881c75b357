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
