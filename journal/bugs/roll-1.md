# roll-1: a primary with an old disk keeps the lead, and erases both standbys' commits

Lost. **Found by** an independent test of the operator's tools.

**How it shows.** The ledger's three machines lose power, and start together. The primary has a snapshot of its disk, two files of WAL behind. It takes the lead, and `pg_rewind` takes both standbys back to it. None of the three has the ten confirmed objects, and reads get 503. The manual's remedy for a ledger that has gone back is a rebuild, which takes days at 40 PB. A rebuild wasn't tried.

When only the primary's machine was reset to a snapshot, its etcd panicked at its short log, which kept Patroni from starting. The standby then took over. After a power cut etcd has a new leader, and doesn't panic.

**The promise.** 21: a failover loses no certificate. As in [standby-2](standby-2.md), an old disk is outside the promises' assumptions, but two sound copies are erased for it.

**Cause.** etcd renews every lease when it starts, so its leader key still names that machine, however long the power was off. Patroni's `Ha.recover` then logs "starting as readonly because i had the session lock", and promotes. It compares positions only in a race for a free key. `Patroni::command`, in `crates/shardtide/src/machine/ledger/patroni.rs`, starts it whenever etcd has a leader key.

**Fix.** A server whose PostgreSQL is down gives up the key, starts as a standby, and compares its position with the others': [who may lead](../who-may-lead.md).

**Cost.** After a power cut the last primary waits for its synchronous standby. If that stays off, the ledger is back after 27 or 28 s, where it took 7 to 12 s.

**Test.** `no_ledger_server_that_may_lack_commits_takes_the_lead`, and [the script](../../tests/regression/deploying/a-primary-with-an-old-disk-keeps-the-lead-and-erases-the-standbys-commits.py).
