# backup-2: a second rebuild put a plain bucket under a lock for compliance

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** A bucket with a default lock of 50 years was deleted, and made again without. One rebuild was right. The same command again gave the plain bucket that default.

**Cause.** The second run merged every row over the first one's result. The old bucket's deletion then found the new one's objects, so its lock was handed on.

**Fix.** A merge [doesn't repeat](../two-ledgers.md#the-same-result-twice) what the ledger has applied. A deleted bucket's settings are never stored on a later one, and its default lock is not handed on even if it can't be emptied.

**Test.** `a_second_rebuild_gives_a_plain_bucket_no_lock`, and every case in its file, which all rebuild twice.

**Cost.** None while the cluster serves.
