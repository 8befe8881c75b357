# net-6: a commit whose wait for the standby was cancelled passed for replicated

**Found by** an independent test of the network and the ledger's servers.

**Seen.** After `pg_cancel_backend` an upload got its certificate while no standby had it. The failover then lost it.

**Cause.** PostgreSQL answers such a `COMMIT` with success, and only a warning tells.

**Fix.** A commit that comes with any warning counts as unknown. sqlx shows warnings only to the log, so that is [where they are heard](../../crates/ledger/src/warnings.rs). Asking `pg_stat_replication` instead would take a privilege that the ledger's user lacks.

**Test.** `a_commit_whose_wait_for_a_standby_is_cancelled_proves_nothing`, which also fails if sqlx stops logging them.

**Cost.** None.
