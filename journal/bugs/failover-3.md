# failover-3: stalled storage for backups froze `fleet up`

**Found by** an independent test of the packaged fleet.

**How it showed.** No role was started or restarted while `backup-dir` hung.

**Cause.** One task supervised every role, and used the file system itself.

**Fix.** The ledger, the backups and the preparation of each role have threads of their own.

**Test.** `the_ledger_starts_and_commits_while_the_storage_for_backups_is_stalled`, which fails if the backups have no thread of their own, and `scripts/repros failover-3`.

**Cost.** A few threads.

CI leaves the script out, since it cannot set its case up on a busy machine, with 0.2.0 either.
