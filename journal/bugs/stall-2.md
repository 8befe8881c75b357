# stall-2: a delete in a paused machine that has its coordinator too removes a later master (open)

**Found by** an independent test of the fix of [stall-1](stall-1.md).

**How it shows.** The ledger stalls. A machine with a gateway and the coordinator that it asks is paused with its clocks, and a delete waits in its socket. Another coordinator runs on, and 9 s later a master's last byte
goes to another gateway. The master is confirmed when the ledger is back, the machine wakes, and the delete removes it. By reading, one fault does all this if that machine has the ledger's primary too.

**Cause.** A gateway knows such a pause by a leap of the ledger's clock or of its coordinator's date. The stall hides the one, and the other has stood still with the gateway's own.

**Test.** `scripts/repros stall-2` showed it in 3 runs of 3. Without the stall the delete gets 503.
