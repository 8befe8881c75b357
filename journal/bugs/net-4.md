# net-4: a coordinator that is cut off in the middle of a statement keeps the ledger's lock, and stops the whole cluster (open)

**Found by** an independent test of the network.

**It takes.** One ordinary fault, in a very narrow race.

**Trigger.** A coordinator's machine loses its network when PostgreSQL has received a statement's Bind message and not the Sync that follows. They are written together, so a packet or a TLS record must end in the last 20 or so bytes. A relay picks that moment.

**Seen.** The session stays `active`, in `ClientRead`, with the lock on `head`. The sound coordinator gets "lock timeout" every time, and every upload gets 503, for all the 65 s that were watched. Nothing ends it but an operator, or TCP's keepalive, which by default takes two hours.

**Cause.** crates/ledger/src/dialect.rs, `POSTGRES.setup`, relies on `idle_in_transaction_session_timeout`. PostgreSQL stops that timer at the first message of a statement, and starts it again only after the Sync. `tcp_user_timeout` doesn't act, as nothing is unacknowledged. crates/ledger/src/txn.rs, `set_document`, sends such statements under the lock, several times a second.

**The same mistake.** edits.rs, `insert_row`, for tokens, and `Database::migrate`.

**Why it is open.** No fix has been tried yet. Suggested, from reading: set `statement_timeout` and short `tcp_keepalives_*` on the writer too, or have a coordinator that meets a lock timeout end the blocking session.

**Test.** `scripts/repros net-4` runs [its script](../../repros/net/a-coordinator-cut-off-in-mid-statement-keeps-the-ledgers-lock.py), which is expected to show the bug.
