# r3-operator-6: a new fleet's only backups couldn't be restored by the manual's steps

A broken promise. **Found by** an independent test.

**How it showed.** In a fleet's first day the restore's last step said "It takes a scan of every disk, since there is no backup".

**Cause.** Each server's first backup came before the cluster was founded, and counted for a whole interval. The same held after a scan or the finish of an upgrade.

**Fix.** Each server looks at its own copy every 5 s. A backup is due at once if that has been founded, rebuilt or upgraded since the last, which `DATA/backed-up` records. A restored copy is of an earlier era, so it makes none due until it has caught up.

**Tests.** `scripts/repros r3-operator-6`, which CI runs, and the unit test in `era.rs`.

**Cost.** One more backup on each server at each of those times, and at the first start of this release.
