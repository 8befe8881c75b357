# failover-9: a standby that crashed while it was copied never came up

**Found by** an independent test of the packaged fleet.

**How it showed.** Patroni refused the half of a copy for ever.

**Cause.** The copy went straight into the data directory, and so did `initdb`.

**Fix.** Both go into a draft, which is renamed. A directory that lacks its control file is set aside.

**Test.** `scripts/repros failover-9`.

**Cost.** A new ledger begins on timeline 2. What is set aside has to be deleted by hand.
