# stall-2: a delete in a paused machine that had its coordinator too removed a later master

**Found by** an independent test of the fix of [stall-1](stall-1.md).

**How it showed.** The ledger stalled. A machine with a gateway and the coordinator that it asks was paused with its clocks, and a delete waited in its socket. 9 s later a master's last byte
went to another gateway. The master was confirmed when the ledger was back, the machine woke, and the delete removed it.

**Cause.** A gateway knew such a pause by a leap of the ledger's clock or of its coordinator's date. The stall hid the one, and the other had stood still with the gateway's own.

**Fix.** A gateway checks stamps by the nodes' dates. At first it did so only after a stall, which left [stall-3](stall-3.md).

**Test.** `the_nodes_show_a_pause_that_the_ledger_and_a_coordinator_have_shared`, and `scripts/repros stall-2`.

**Cost.** See stall-3.
