# backups-stop: the ledger's backups stop when it outgrows a sixth of its disk

Lost, after 30 days and a lost ledger. **Found by** an independent reading of the code at the archive's size.

**How it showed.** By arithmetic: on the documented 1 TB, backups stop at a ledger of 167 GB, which is about 20 PB. An alert fires.

**Cause.** A server kept three backups, and wanted twice the ledger's size free before the next.

**Fix.** It wants the ledger's size, and a reserve of at most an eighth of the disk. If deleting older backups would make that room, it deletes them, oldest first. The newest stays, and so do those from before a restore. No rule fits a ledger of 460 GB and two backups on 1 TB, so the manual now asks for 3 TB.

**Found with it.** A ledger made after January 2038 has a negative identifier, by which it knew none of its backups, and took them without end. And a standby's copy began again if its disk paused for 5 s, since it lacked the longer `wal_sender_timeout` of backups.

**Tests.** Those in `machine/ledger/backups.rs`.
