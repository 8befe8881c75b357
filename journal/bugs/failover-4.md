# failover-4: no backup from before a new password could be restored

**Found by** an independent test of the packaged fleet.

**How it showed.** The restored server refused every login.

**Cause.** It had the old password.

**Fix.** `fleet up` gives `DATA/ledger` today's password, in single-user mode, before it adopts it.

**Test.** `scripts/repros failover-4`.

**Cost.** The backup's WAL is replayed before etcd starts on that machine.
