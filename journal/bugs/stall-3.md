# stall-3: a delete in a paused machine that had the ledger too removed a later master

**Found by** reading the fix of [stall-2](stall-2.md), which named it as left.

**How it showed.** A machine with a gateway, the coordinator and PostgreSQL was paused with its clocks, and a delete waited in its socket. 9 s later a master's last byte went to another gateway.
Nothing can be confirmed while the database is paused. But the master was confirmed 0.2 s after the machine woke, and the delete, read just after that, removed it.

**Cause.** The nodes were asked for the date only after a stamp that showed a stall, and no clock that a stamp goes by had run.

**Fix.** An edit passes only what came before a stamp that the nodes' dates have [checked](../order-of-edits.md#when-the-ledgers-clock-stands-still). This replaces the fix of stall-2, which had two more holes, by reading:
it forgot the nodes' date after 5 s, though an edit may begin for 8, and it compared one node's date with others'.

**Test.** `the_nodes_show_a_pause_that_the_ledger_and_a_coordinator_have_shared`, and `scripts/repros stall-3`. The script takes PostgreSQL, since faketime doesn't stop the uptime by which SQLite's ledger goes.

**Cost.** Up to nine small calls a second from each gateway. An edit of what was edited in the last second or two waits for one more round trip, to three nodes. If that was through another gateway, the ledger refuses it once first.
Not timed. A step forward of most nodes' clocks by over 2 s counts as a pause, so `/readyz` fails for 3 s.
