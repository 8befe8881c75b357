# failover-2: a primary that was cut off promoted itself over its successor

**Found by** an independent test of the packaged fleet.

**How it showed.** Once its cable was back it led again, without the commits of the meantime.

**Cause.** That of [failover-1](failover-1.md).

**Fix.** The same.

**Test.** `scripts/repros failover-2`.

**Cost.** The same.
