# stall-2: a delete in a paused machine that had its coordinator too removed a later master

**Found by** an independent test of the fix of [stall-1](stall-1.md).

**How it showed.** The ledger stalled. A machine with a gateway and the coordinator that it asks was paused with its clocks, and a delete waited in its socket. 9 s later a master's last byte
went to another gateway. The master was confirmed when the ledger was back, the machine woke, and the delete removed it.

**Cause.** A gateway knew such a pause by a leap of the ledger's clock or of its coordinator's date. The stall hid the one, and the other had stood still with the gateway's own.

**Fix.** After a stall a gateway asks a few nodes for the date before it uses a stamp.

**What is left,** by reading: if that machine has the ledger's database too, [no stamp shows a stall](../order-of-edits.md#when-the-ledgers-clock-stands-still). A script for that got 503, probably because faketime doesn't stop the uptime by which SQLite's ledger goes.

**Test.** `the_nodes_show_a_pause_that_a_stall_hides_and_a_coordinator_has_shared`, and `scripts/repros stall-2`.

**Cost.** During a stall and just after, each stamp takes up to nine calls to nodes. If none answers within 2 s, that counts as a pause.
