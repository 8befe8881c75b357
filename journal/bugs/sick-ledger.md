# sick-ledger: a ledger server with a sick disk keeps its role, and uploads stop

Outage. **Found by** an independent test of the packaged fleet, which delayed PostgreSQL's syncs.

**How it showed.** With the primary's syncs hung, every upload stopped until the fault ended, 126 s later. With syncs of 1 s on the primary, no upload finished for 29 s. A synchronous standby with such syncs kept its role too.

**Cause.** Patroni's checks only read. And a commit that outlasted a fixed 5 s failed every decision in its coordinator's queue.

**Fix.** [A server that is late gives up its role](../early-failover.md), and [slow commits no longer fail](../slow-commits.md).

**Tests.** `scripts/repros sick-ledger`, `ledger_repairs.py`, and the last three in `ledger/tests/connections.rs`.

**Cost.** Each standby commits an empty message on the primary four times a second.
