# failover-7: `shardtide-setup` said "running" of roles that refused their settings

**Found by** an independent test of the packaged fleet.

**How it showed.** A misspelt key left the fleet with no gateway, and every command exited with 0.

**Cause.** `fleet pack` didn't check a role's file, and the script asked only whether `fleet up` ran.

**Fix.** `fleet pack` parses each file as its role would. The script also fails if its log shows that a role has ended, which has not been tried under a real systemd.

**Test.** `scripts/repros failover-7`.

**Cost.** None.
