# old-backup: with no recent backup a rebuild loses older names and locks

**Found by** reading the record of edits.

**How it shows.** The ledger and every backup of the last 30 days are lost. The rebuild asks for `--abandon-edits`, and then keeps older masters only by ID, with no name and no lock.

**Cause.** Nodes keep 30 days of edits, and nothing else on them has a name. So no rebuild could do better with those disks.

**Fix.** Keeping edits until a backup covers them has no bound, and fills the disks when backups stop. So the cluster keeps [a snapshot of its catalog](../catalog-snapshots.md) on the nodes, from version 13.

**What is left.** Rows that expired before the upgrade are only in the ledger and its backups until the first snapshot is done.

**Tests.** `with_no_backup_no_name_lock_hold_or_token_is_lost_however_old` takes the place of the test that was expected to fail, whose nodes had no snapshot. `an_old_lock_outlasts_the_ledger_every_backup_and_the_nodes_that_had_its_rows` has real processes.
What is left has `known_bug_a_master_whose_rows_have_expired_keeps_its_name_with_no_backup_or_snapshot`, which is expected to fail.
