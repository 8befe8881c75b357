# steward-5: the manual's `pg_restore` deadlocks with the coordinators

Promise. **Open.** An independent test found it.

**How it shows.** A dump is restored with the command of [the manual](../../docs/ledger.md#rebuilding), while the coordinator runs and four editors work. About one restore in eight fails with "deadlock detected".
It changes nothing, and can be run again. The manual says neither that, nor to stop the coordinators.

**The promise.** The manual's steps for a restore work as written, and a catch-up needs no stop.

**Cause.** `pg_restore --clean` takes each table's exclusive lock in its own order, within one transaction. A coordinator's transaction has a lock on one table, and waits for another that the restore has. In both runs the restore was waiting for `migrations`, which coordinators read to check the ledger's format.

**Fix, untried.** Restore into a new database, and rename that. Or give the coordinators' sessions a `lock_timeout` below `deadlock_timeout` for tables' locks, so that they are the ones to give way.

**Test.** [The script](../../tests/regression/rebuild/the-manuals-pg-restore-deadlocks-with-the-coordinators.py). It is a race, and so restores up to 25 times. CI leaves it out, since it may not show.
