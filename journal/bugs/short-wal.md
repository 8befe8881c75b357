# short-wal: a ledger server that has lost a little WAL leads while the other is away

Lost. **Open.** **Found by** reading the fix for [roll-2](roll-2.md). It hasn't been shown on real servers.

**How it shows.** It takes three things together. The primary or its synchronous standby loses under 1 MB from the end of its WAL, to an old or damaged disk. The other of the two stays away. And the third server lacks those commits, or, if the standby has lost them, doesn't answer. The damaged server then takes the lead without them, and the other is rewound when it returns.

**The promise.** 21: a failover loses no certificate.

**Cause.** No server that runs has the commits, so [comparing positions](../who-may-lead.md#comparing-positions) finds nothing. Patroni also compares with the position that the primary last wrote to etcd, but allows 1 MB.

**Fixes, none of them tried.**

- Always waiting for both servers closes it. But then two machines of three no longer start the ledger after a power cut.
- A lower limit only narrows it, since etcd's position is up to a second old. It also refuses a sound standby that lacks only what was never confirmed.

**Test.** `test_known_bug_a_server_that_has_lost_a_little_wal_waits_for_the_other` in [who_may_lead.py](../../crates/shardtide/tests/cluster/who_may_lead.py) is expected to fail. `no_ledger_server_that_may_lack_commits_takes_the_lead` runs it.
