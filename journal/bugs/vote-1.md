# vote-1: nobody can lengthen the lock of a put that asked for governance

**Found by** an independent test of the limits on locks. It is open, and came with the fix of [tokens-7](tokens-7.md).

**How it showed.** A bucket's default was 30 days of compliance, and a writer put a master with a year of governance. Lengthening that to two years got 403, also for an admin who bypassed governance. So did any retention for compliance, unless an admin bypassed governance. Release 0.2.0 lengthens it.

**The promise.** A `write` token can [set or lengthen a retention](../../docs/versioning.md).

**Cause.** `lock_for` in `crates/ledger/src/locks.rs` now merges the two into a retention with two parts. `ObjectLock::allows` wants the new one to have the mode of each part, which none can.

**Suggested fix.** Judge a new retention against the part of its own mode, and keep the other part.

**Test.** [The script](../../tests/regression/versions/nobody-can-lengthen-the-lock-of-a-put-that-asked-for-governance.py).
