# failover-11: no standby was promoted in a burst of WAL

**Found by** an independent test of the packaged fleet.

**How it showed.** The primary was lost during a backup, and the ledger stayed down.

**Cause.** By default Patroni promotes no standby that is over 1 MB behind, though a synchronous one has all that was confirmed.

**Fix.** Once the primary is gone, a synchronous standby that has run ever since it caught up lowers the primary's position in etcd to its own: [patroni](../patroni.md#how-far-behind-a-standby-may-be). The first fix lifted the limit, which caused [standby-2](standby-2.md).

**Test.** `scripts/repros failover-11`.

**Cost.** That of standby-2's fix.
