# failover-13: `status` was silent about a dead etcd

**Found by** an independent test of the packaged fleet.

**How it showed.** All looked well until the primary was lost, and then there was no failover.

**Cause.** Only streaming was watched.

**Fix.** Each machine's metrics say how long its etcd and Patroni have not worked. Coordinators read them for `status`, and `ShardtideFailoverAtRisk` fires.

**Test.** `scripts/repros failover-13`.

**Cost.** Each coordinator fetches three small pages every 3 s, and must reach port 7511 for that.
