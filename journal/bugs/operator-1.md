# operator-1: a backup that turned up later lost its buckets' locks

Found by an independent test of the operator's tools.

**How it shows.** A cluster of over 30 days is rebuilt with no backup, so an old bucket is missing, and an editor's tool makes it again. Then a recent backup turns up, and the ledger is rebuilt from that. The rebuild says that it has every edit. But the bucket has no versioning, Object Lock, rules or tags. A version that is locked for compliance gives `NoSuchVersion`, and a `write` token's plain delete removes a locked null version.

**Promises.** 19: no token can remove a version that is locked for compliance. 23, and [versioning.md](../../docs/versioning.md#after-a-rebuild): with a backup from the last 30 days, every version, lock, tag and rule is as it was.

**Cause.** The first rebuild's ledger lacked the old edits, but its rows follow the others with no branch. So `Record::check` (crates/recovery/src/edits.rs) finds one history, and `Txn::replay` leaves `spare_locks` out. `BucketMade` then gives the bucket another date, and drops its settings (crates/ledger/src/apply.rs). By reading, so it goes for all that this ledger decided: `Versioning(Enabled)` replaces Object Lock, and a put or a delete removes a locked null version.

**Fix.** A record that has the row of a rebuild which lacked edits is never one history. A bucket that is made while it exists keeps its settings.

**Test.** `a_backup_that_turns_up_keeps_its_locks_though_the_bucket_has_been_made_again`.

**Cost.** None.

**Script.** [a-backup-that-turns-up-later-loses-its-buckets-locks.py](../../tests/regression/rebuild/a-backup-that-turns-up-later-loses-its-buckets-locks.py)
