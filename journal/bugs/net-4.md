# net-4: a coordinator that was cut off in mid-statement kept the ledger's lock

**Found by** an independent test of the network.

**It takes.** One ordinary fault, in a very narrow race.

**Trigger.** A coordinator's machine loses its network when PostgreSQL has received a statement's Bind message and not the Sync that follows. They are written together, so a packet or a TLS record must end in the last 20 or so bytes. A relay picks that moment.

**Seen.** The session stays `active`, in `ClientRead`, with the lock on `head`. The sound coordinator gets "lock timeout" every time, and every upload gets 503, for all the 65 s that were watched. Nothing ends it but an operator, or TCP's keepalive, which by default takes two hours.

**Cause.** crates/ledger/src/dialect.rs, `POSTGRES.setup`, relies on `idle_in_transaction_session_timeout`. PostgreSQL stops that timer at the first message of a statement, and starts it again only after the Sync. `tcp_user_timeout` doesn't act, as nothing is unacknowledged. crates/ledger/src/txn.rs, `set_document`, sends such statements under the lock, several times a second.

**Fix.** PostgreSQL has no timer for that moment, and keepalives would miss a frozen process, a proxy and a Unix socket. So a coordinator whose transaction is overdue, or that connects, [ends](../../crates/ledger/src/dialect.rs) any session that has written, blocks another, and has waited 2 s for its client. One that blocks nobody gets 5 s. Coordinators mark their sessions with an advisory lock, so no restore or rebuild is ended.

**Test.** `a_coordinator_that_is_cut_off_in_mid_statement_loses_the_lock`. `scripts/repros net-4` runs the script that first showed it.

**Cost.** All coordinators must be the same user of PostgreSQL.
