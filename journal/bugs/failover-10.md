# failover-10: the manual's restore failed on new machines

**Found by** an independent test of the packaged fleet.

**How it showed.** The rebuild found no `DATA/coordinator.toml`.

**Cause.** It was written only when a coordinator was started.

**Fix.** It is written also when `--only` leaves the coordinator out.

**Test.** `scripts/repros failover-10`.

**Cost.** None.
