# operator-6: the newest backup was that of a ledger that had come up empty

Found by an independent test of the operator's tools.

**How it showed.** A packaged fleet has its `backup-dir` on other storage. Its ledger's machine is lost, and a new one is started. That founds an empty ledger, and backs it up within seconds, into the same folder. The manual's `cp -a DATA/backups/HOST/NEWEST DATA/ledger` then restores a ledger with no objects. The real backups are still there, and only a number at the end of their names tells them apart. By reading, the rebuild then goes as one with no backup, and so lacks all names and locks of over 30 days.

**Promises.** The [steps for a restore](../../docs/ledger.md#ledger-machines) work as written, and 23.

**Cause.** `Backups::source` (crates/shardtide/src/machine/ledger/backups.rs) takes any database that is up.

**Fix.** A ledger with no blob isn't backed up while the newest backup is another's.

**Cost.** `ShardtideBackupOld` may fire until it has one.

**Script.** [the-newest-backup-is-that-of-a-ledger-that-came-up-empty.py](../../tests/regression/rebuild/the-newest-backup-is-that-of-a-ledger-that-came-up-empty.py)
