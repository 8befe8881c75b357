# front-2: an event calls a lock for compliance governance

**Found by** an independent test of the fixes of [tokens-7](tokens-7.md) and [vote-1](vote-1.md).

**How it shows.** A put asks for 300 days of governance, and also gets its bucket's day of compliance. A writer lengthens that to 60 days, and S3 shows `COMPLIANCE`. Both events say "GOVERNANCE until" the 300th day. So the record doesn't show who has set the one lock that nobody can lift.

**Promise.** [events.md](../../docs/events.md): `command` is "the new setting or lock, also a put's".

**Cause.** `Display for ObjectLock` (`protocol/src/catalog/lock.rs`) leaves out `compliance_until`. By reading, `key_state` (`ledger/src/versions.rs`) hashes the same text, so `undelete` misses such a change of a key too.

**Fix.** The text has each part of the retention.

**Test.** `test_nor_by_putting_a_file_again_that_is_older_than_the_default`, and [the script](../../tests/regression/events/an-event-calls-a-lock-for-compliance-governance.py).

**Cost.** None.
