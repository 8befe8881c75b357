# failover-8: a failover promoted a standby that lacked commits

**Found by** an independent test of the packaged fleet.

**How it showed.** After a restart of Patroni either standby could confirm a commit, though only one could be promoted.

**Cause.** Patroni 3.0.2 leaves `synchronous_standby_names` at `*`, and coordinators checked only that it was not empty.

**Fix.** The packaged Patroni never sets `*`. While any other has, no upload is confirmed: [patroni](../patroni.md).

**Test.** `nor_while_any_standby_may_confirm_a_commit_for_a_server_of_patronis`, and `scripts/repros failover-8`. The script stops the primary's Patroni before its two faults. It used to aim them between two of Patroni's rounds, and on a busy machine met [sync-gap](sync-gap.md) instead.

**Cost.** Under a Patroni before 5.0, uploads wait for one more of its rounds in a failover. A server that has `*` and a `cluster_name` reads `pg_settings` in each transaction, which was not timed.
