# warden-4: nobody leads if a successor is lost with over 1 MB of WAL that it never confirmed

Outage. **Found by** an independent test of who may lead the ledger.

**How it showed.** The primary is stopped, and its standby takes over. No standby reaches it, so it confirms nothing, but a backup moves it to a new file of WAL. It is then lost. The old primary and the third server run, with every commit, and neither leads. The log says "My wal position exceeds maximum replication lag".

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two will do.

**Cause.** Patroni promotes nobody who is over 1 MB short of the last primary's own position in etcd. `fleet up` [excuses](failover-11.md) only a standby that has run ever since it caught up. The position that [short-wal](short-wal.md)'s fix records shows that the old primary lacks nothing, but it can only forbid a promotion.

**Considered, and not built:** dropping Patroni's limit whenever there is a record. A primary of 0.2.0 doesn't keep the record, so after a roll back it can be of any age, and a server with an old disk would pass.

**Fix.** The successor [notes in `/sync`](../unconfirmed-primary.md) that nothing beyond its fork is confirmed. Patroni's limit doesn't apply to a server that has that position. Every release erases the note before it lets a standby confirm a commit, so it is never stale.

**Tests.** `scripts/repros warden-4`, and `test_a_complete_server_leads_however_much_its_successor_never_confirmed` in `ledger_repairs.py`.
