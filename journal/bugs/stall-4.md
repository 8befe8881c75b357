# stall-4: an edit's leeway reaches across a pause that two gateways have shared with the ledger

It is open.

**Found by** reading the fix of [stall-3](stall-3.md). It has not been shown on a cluster.

**How it would show.** One machine has two gateways, a coordinator and the ledger's database.

1. A delete of a busy key has been overtaken twice, so it has a [leeway](../order-of-edits.md#when-the-ledgers-clock-stands-still) of 0.1 to 3.2 s. It has left the first gateway when the machine is paused with its clocks.
2. Its client gives up, and a master is sent to the second gateway.
3. The machine wakes. The master is committed before the delete, within that leeway by the ledger's clock, and before its gateway's next check of the nodes' dates.
4. The delete passes it, and removes it.

**Cause.** A leeway stops at an edit whose `steady_since` says that there was a stall. The master's stamp is unchecked, and its gateway has not yet seen one. Nothing makes it ask the nodes, if its last check came after the key's last edit.
The first gateway would ask, since it has just begun an edit of that key. One on another machine has seen the stall itself.

**Why it is not fixed.** Neither of these was built or timed.

| design | cost |
| --- | --- |
| an edit with an unchecked stamp notes a stall | one more write for nearly every edit, and no leeway passes those, so a far writer may starve again ([clients-1](clients-1.md)) |
| every edit waits for the nodes' dates | a round trip, and up to nine calls |

**Test.** `no_leeway_reaches_across_a_pause_that_two_gateways_have_shared_with_the_ledger` is expected to fail. It takes the orders that two gateways give, and compares them by the ledger's rule. A fix in the ledger alone would need another test.
