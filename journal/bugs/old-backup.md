# old-backup: with no recent backup a rebuild loses older names and locks (open)

**Found by** reading the record of edits.

**How it shows.** The ledger and every backup of the last 30 days are lost. The rebuild asks for `--abandon-edits`, and then keeps older masters only by ID, with no name and no lock.

**Cause.** Nodes keep 30 days of edits, and nothing else on them has a name. So no rebuild could do better with those disks.

**No fix was built.** Keeping edits until a backup covers them has no bound, and fills the disks when backups stop. It takes a copy of the whole catalog on the nodes.

**Test.** `a_locked_master_whose_rows_have_expired_keeps_its_name_with_no_backup` is expected to fail.
