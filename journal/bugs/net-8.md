# net-8: reads got 503 after idle connections to PostgreSQL had been closed

**Found by** an independent test of the network.

**It takes.** Plain use, with `idle_session_timeout`, or a proxy that closes idle connections.

**Trigger.** Bursts of 40 reads, with quiet spells that are longer than the timeout. Two coordinators.

**Seen.** 8 or 9 of 400 GETs get 503, "the ledger is unreachable: … terminating connection due to idle-session timeout".

**Cause.** crates/ledger/src/reader.rs, `Reader::read`, keeps up to ten connections for ever, uses the newest first, and fails a read whose old connection is dead. The other coordinator's are as old.

**Fix.** A connection that has been idle for half a second has to answer before it is used. If it doesn't, the read makes a new one.

**Test.** `a_read_does_not_fail_because_an_idle_connection_has_been_closed`. `scripts/repros net-8` runs the script that first showed it.

**Cost.** One more round trip for a lookup after a quiet spell.
