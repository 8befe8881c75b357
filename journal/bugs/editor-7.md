# editor-7: MinIO's first try deleted a master, if it had waited for the ledger

**Found by** an independent test of the clients and connectors.

**How it showed.** As [tools-3](tools-3.md), but the first try then waited for 5 s, since the nodes or the ledger had stalled.

**Cause.** The fix of [order-2](order-2.md) excused it unless another had edited the key in the last 4 s. Those counted back from its decision.

**Fix.** There is no such limit now. Any other's edit since the retry counts.

**Test.** `nor_does_one_that_has_then_waited_for_the_ledger`. `scripts/repros editor-7` runs the script that first showed it.

**Cost.** None.
