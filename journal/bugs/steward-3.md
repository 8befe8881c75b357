# steward-3: after a catch-up, `fsck --resume` gives another job's result

Wrong. **Open.** An independent test found it.

**How it shows.** `fsck --detach` of everything prints job 1, which finds slivers missing. The ledger is restored from the last backup, and catches up. Somebody checks one small blob, which is job 1 again.
The operator's `fsck --resume 1` now prints "1 blobs checked: 0 degraded", and exits with 0. A job of everything takes a week on large disks, so it may well be running at a restore. It then never ends, and seems to have passed.

**The promise.** 9: `fsck` passes only what has been read since it began.

**Cause.** A job's number is that of the ledger's last, plus one (coordinator/src/fsck/mod.rs, `start`), and no row of the record brings a job back. A scan clears the table, so by reading it begins again at 1. `--findings` and `--cancel` go by the same number.

**Fix, untried.** Have a rebuild skip many job numbers, as it does epochs, by the epoch so that two rebuilds from one backup differ. The lost job then gets "no such job".

**Test.** [The script](../../tests/regression/rebuild/after-a-catch-up-fsck-resume-gives-another-jobs-result.py).
