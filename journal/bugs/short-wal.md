# short-wal: a ledger server that has lost a little WAL leads while the other is away

Lost. **Fixed,** the rest of it from version 13. **Found by** reading the fix for [roll-2](roll-2.md).

**How it showed.** One ledger machine was off while five uploads were confirmed. The other two lost power 3 s later. The standby came back with a disk from before the uploads, and took the lead. The primary was rewound when it returned, and no server had any of the five.

**The promise.** 21: a failover loses no certificate.

**Cause.** No server that runs has the commits, so [comparing positions](../who-may-lead.md#comparing-positions) finds nothing. Patroni also compares with the position that the primary last wrote to etcd, but allows 1 MB.

**Fix.** Each second the primary writes to etcd how far its synchronous standby has *replayed*. Both have that much on disk, unless they have lost it, so no allowance is needed. A server that is short of it doesn't lead. The flushed position wouldn't do: it can lie inside a record, which a restarted server doesn't count.

**Tests.** `test_a_server_that_has_lost_a_little_wal_waits_for_the_other_and_a_sound_one_does_not` in [who_may_lead.py](../../crates/shardtide/tests/cluster/who_may_lead.py), and `scripts/repros short-wal`.

**Cost.** One more write to etcd a second, and a read before a promotion.

**What was left.** A server that has lost only what came after the last such write, about a second's commits, still leads if the other stays away and the third lacks them. So does one that has lost more, if etcd has gone back with it: [warden-1](warden-1.md). From version 13 such a server [catches up](../catching-up.md) from the nodes once it is promoted: `a_standby_that_is_promoted_without_the_last_commits_catches_up_by_itself`. These ways to keep it from leading were not built:

| | |
| --- | --- |
| always wait for both servers | two machines of three would no longer start the ledger, which is [failover-5](failover-5.md) |
| have both standbys confirm each commit | no help while the third is off, as in the script |
| compare with the nodes' high-water marks before a promotion | it would cover every confirmed edit. But the ledger's start would then wait for nodes |
