# failover-11: no standby was promoted in a burst of WAL

**Found by** an independent test of the packaged fleet.

**How it showed.** The primary was lost during a backup, and the ledger stayed down.

**Cause.** By default Patroni promotes no standby that is over 1 MB behind, though a synchronous one has all that was confirmed.

**Fix.** `fleet up` lifts that limit at each start, in the call that sets strict mode.

**Test.** `scripts/repros failover-11`.

**Cost.** None.
