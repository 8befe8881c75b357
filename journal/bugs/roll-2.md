# roll-2: a primary that has lost the end of its WAL keeps the lead

Hang. **Found by** an independent test of the operator's tools. It is open.

**How it shows.** One sector of the primary's WAL reads as zeros, and its machine is reset. Recovery takes that sector for the end of the WAL. The machine is back within its lease of 20 s, and leads with none of twenty confirmed objects. Both standbys have all twenty, can't follow it, and don't take over. Requests still got 503 two minutes later.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two of the three machines will do. Only one has a fault.

**Cause.** That of [roll-1](roll-1.md): Patroni promotes a server that still has the leader key, with no look at its position. By reading, "starting primary after failure" does the same when only PostgreSQL has crashed.

**Suggested fix.** Give up the key after every unclean stop: in `Patroni::command` for a reset, and with `primary_start_timeout: 0` for a crash. A race by position may not be enough. In one run the damaged server's timeline ended at 0/80000A0, past the standbys' 0/70F5E68. So prefer the synchronous standby whenever it answers.

**Test.** [The script](../../tests/regression/deploying/a-primary-that-has-lost-the-end-of-its-wal-keeps-the-lead.py).
