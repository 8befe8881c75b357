# failover-3: stalled storage for backups froze `fleet up`

**Found by** an independent test of the packaged fleet.

**How it showed.** No role was started or restarted while `backup-dir` hung.

**Cause.** One task supervised every role, and used the file system itself.

**Fix.** The ledger, the backups and the preparation of each role have threads of their own.

**Test.** `scripts/repros failover-3`.

**Cost.** A few threads.

CI leaves the script out, since it cannot set its case up on a busy machine, with 0.2.0 either.
