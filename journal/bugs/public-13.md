# public-13: a standby that has missed two promotions is never copied anew

Outage. **Found by** an independent test, from what users of PostgreSQL report.

**How it showed.** A ledger machine was away while the lead changed hands twice, and a later primary was copied anew. Back again, it asked for a history file twice a second, and never streamed. When one more machine stopped, so did uploads.

**Cause.** `fleet up` copied a standby anew only on one line of its log, "has already been removed". `pg_basebackup` copies only the newest history file, so this standby never got as far as that line.

**Fix.** No log is read. The standbys' [watch](../early-failover.md) makes a sound primary write four times a second, so a sound standby never stands still. One that has got no further for 20 s and doesn't stream is copied anew, if the primary commits, is the one in `/sync`, has made its first checkpoint, and lets it in. That includes one that can't start. While it takes no connection, the file of WAL in its startup process's title shows whether it gets on. The wait doubles with each copy that hasn't helped. If `/sync` names it, its old folder stays until the new one is whole, where there is room.

**Tests.** `test_a_standby_that_reaches_a_sound_primary_and_stands_still_is_copied_anew` and the next two, in `ledger_repairs.py`, and `scripts/repros public-13`.

**Cost.** A standby whose WAL has gone is copied after 20 s, and no longer at once.
