# net-8: reads get 503 in a healthy cluster after idle connections to PostgreSQL have been closed (open)

**Found by** an independent test of the network.

**It takes.** Plain use, with `idle_session_timeout`, or a proxy that closes idle connections.

**Trigger.** Bursts of 40 reads, with quiet spells that are longer than the timeout. Two coordinators.

**Seen.** 8 or 9 of 400 GETs get 503, "the ledger is unreachable: … terminating connection due to idle-session timeout".

**Cause.** crates/ledger/src/reader.rs, `Reader::read`, keeps up to ten connections for ever, uses the newest first, and fails a read whose old connection is dead. The other coordinator's are as old.

**Why it is open.** No fix has been tried yet. Suggested, from reading: close connections that have been idle for some seconds, or try once more on a new one.

**Test.** `scripts/repros net-8` runs [its script](../../repros/net/reads-get-503-after-postgresql-closes-idle-connections.py), which is expected to show the bug.
