# failover-5: after a clean stop, two standbys never started the ledger

**Found by** an independent test of the packaged fleet.

**How it showed.** The primary was stopped last, and failed to boot. Neither of the others took over.

**Cause.** Patroni had recorded that there was no synchronous standby.

**Fix.** Patroni 5.0.0 keeps the last one on record, and lets no other confirm a commit meanwhile: [patroni](../patroni.md).

**Test.** `scripts/repros failover-5`.

**Cost.** None.
