# roll-2: a primary that has lost the end of its WAL keeps the lead

Hang. **Found by** an independent test of the operator's tools.

**How it shows.** One sector of the primary's WAL reads as zeros, and its machine is reset. Recovery takes that sector for the end of the WAL. The machine is back within its lease of 20 s, and leads with none of twenty confirmed objects. Both standbys have all twenty, can't follow it, and don't take over. Requests still got 503 two minutes later.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two of the three machines will do. Only one has a fault.

**Cause.** That of [roll-1](roll-1.md): Patroni promotes a server that still has the leader key, with no look at its position. By reading, "starting primary after failure" does the same when only PostgreSQL has crashed.

**Fix.** That of roll-1. PostgreSQL also no longer restarts by itself after one of its processes has crashed, since Patroni wouldn't see that recovery.

**Cost.** Each crash of the primary's PostgreSQL is now a failover.

**Test.** `no_ledger_server_that_may_lack_commits_takes_the_lead`, and [the script](../../tests/regression/deploying/a-primary-that-has-lost-the-end-of-its-wal-keeps-the-lead.py).
