# failover-1: a primary that was paused took the lead back

**Found by** an independent test of the packaged fleet.

**How it showed.** Its successor was rewound to it, and every commit since the failover was erased.

**Cause.** Debian 12's Patroni, 3.0.2, writes the leader's key with no comparison once its lease has lapsed.

**Fix.** The package has Patroni 5.0.0, and `fleet up` starts no PostgreSQL under another: [patroni](../patroni.md).

**Test.** `only_a_patroni_that_keeps_commits_is_run`, `the_debian_package_has_all_that_its_units_run`, and `scripts/repros failover-1`.

**Cost.** Building the package takes `pip`, and we have to follow Patroni's releases.
