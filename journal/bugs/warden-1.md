# warden-1: a standby whose whole disk has gone back leads while the primary is away

Lost. **Fixed** from version 13. **Found by** an independent test of the fix of [short-wal](short-wal.md).

**How it showed.** One ledger machine is off while five uploads are confirmed. The other two lose power 10 s later. The standby comes back with an earlier `DATA/patroni`. The machine that was off starts with it. The standby leads, and neither has any of the five. After the primary's return, requests still get 503, and ask for a rebuild.

**The promise.** 21: a failover loses no certificate. Also [ledger.md](../../docs/ledger.md#ledger-machines): a server compares its WAL with the position that the primary writes to etcd each second.

**Cause.** etcd's data is on the same disk, and goes back with it. The two old members are a majority, so the recorded position is as old as the standby's WAL. short-wal's script takes only PostgreSQL's folder back. So what is left of that bug is not limited to the last second.

**No fix within the ledger's machines.** The two that run hold just what they would after a power cut at the time of the snapshot. Then they must start the ledger without the primary: see [failover-5](failover-5.md). Only the nodes' high-water marks tell the two apart, and they do so after the promotion. Asking the nodes before it wasn't built.

**Fix.** The server still leads, and then [catches up](../catching-up.md) from the nodes by itself.

**Tests.** `scripts/repros warden-1`, and in CI `a_standby_that_is_promoted_without_the_last_commits_catches_up_by_itself`.

**Cost.** Uploads in progress fail, and a change begins.
