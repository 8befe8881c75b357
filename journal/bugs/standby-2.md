# standby-2: a standby with an old disk is promoted, and erases the others' commits

Lost. **Found by** an independent test of the fix of [failover-11](failover-11.md).

**How it shows.** The ledger's three machines lose power. The synchronous standby comes back from a snapshot of its disk, and the primary starts last. After 30 s that standby is promoted, though the other one is running and has every commit. Both of the others then follow it. None of the three has the ten confirmed objects, and reads get 503. A rebuild from the nodes wasn't tried.

It takes two faults at once. 0.2.0 promotes nobody, and has everything once the primary is back.

**The promise.** 21: a failover loses no certificate. An old disk is outside the promises' assumptions, but two sound copies are erased for it, where the ledger could have stayed down.

**Cause,** by reading. `ANY_LAG` in `crates/shardtide/src/machine/ledger/patroni.rs` turned off the comparison with the primary's last position in etcd. In synchronous mode Patroni then goes by the standby's name alone.

**Fix.** Patroni's limit of 1 MB is back. A synchronous standby gets past it only if it has caught up, and has run ever since: [patroni](../patroni.md#how-far-behind-a-standby-may-be). As in 0.2.0, an old disk that lacks less than 1 MB of WAL isn't noticed.

**Cost.** If the standby restarts while the primary is lost in a burst of WAL, the ledger waits for the primary. Each second a machine asks its Patroni once, and a standby reads etcd once or twice.

**Tests.** `a_standby_has_to_catch_up_again_after_any_break`, and [a-standby-with-an-old-disk-is-promoted-and-erases-the-others-commits.py](../../tests/regression/deploying/a-standby-with-an-old-disk-is-promoted-and-erases-the-others-commits.py).
