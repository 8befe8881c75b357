# standby-2: a standby with an old disk is promoted, and erases the others' commits

**Open.** Lost. **Found by** an independent test of the fix of [failover-11](failover-11.md).

**How it shows.** The ledger's three machines lose power. The synchronous standby comes back from a snapshot of its disk, and the primary starts last. After 30 s that standby is promoted, though the other one is running and has every commit. Both of the others then follow it. None of the three has the ten confirmed objects, and reads get 503. A rebuild from the nodes wasn't tried.

It takes two faults at once. 0.2.0 promotes nobody, and has everything once the primary is back.

**The promise.** 21: a failover loses no certificate. An old disk is outside the promises' assumptions, but two sound copies are erased for it, where the ledger could have stayed down.

**Cause,** by reading. `ANY_LAG` in `crates/shardtide/src/machine/ledger/patroni.rs` turns off the comparison with the primary's last position in etcd. In synchronous mode Patroni then goes by the standby's name alone.

**Suggested fix.** A `pre_promote` script that fails if this server has received less WAL than it is known to have confirmed. That position has to be kept off its disk, in etcd. A limit on the lag alone brings failover-11 back.

**Script.** [a-standby-with-an-old-disk-is-promoted-and-erases-the-others-commits.py](../../tests/regression/deploying/a-standby-with-an-old-disk-is-promoted-and-erases-the-others-commits.py).
