# failover-6: `shardtide-setup` started nothing on a machine with a failed disk

**Found by** an independent test of the packaged fleet.

**How it showed.** It ended at that disk's `chown`.

**Cause.** `set -e`.

**Fix.** It warns of the disk, and goes on. It follows no link that isn't root's.

**Test.** `scripts/repros failover-6`.

**Cost.** None.
