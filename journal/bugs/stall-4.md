# stall-4: an edit's leeway reached across a pause that two gateways had shared with the ledger

**Found by** reading the fix of [stall-3](stall-3.md). It has not been shown on a cluster.

**How it would show.** One machine has two gateways, a coordinator and the ledger's database.

1. A delete of a busy key has been overtaken twice, so it has a [leeway](../order-of-edits.md#when-the-ledgers-clock-stands-still) of 0.1 to 3.2 s. It has left the first gateway when the machine is paused with its clocks.
2. Its client gives up, and a master is sent to the second gateway.
3. The machine wakes. The master is committed before the delete, within that leeway by the ledger's clock, and before its gateway's next check of the nodes' dates.
4. The delete passes it, and removes it.

**Cause.** A leeway passed every edit, unless that edit's gateway had reported a stall. The master's stamp was unchecked, so its gateway had seen none.

**Fix.** The default is the other way round. A leeway passes only an edit that [brings proof](../order-of-edits.md#no-proof-no-leeway) that every clock has run since that leeway began.

**Test.** `no_leeway_reaches_across_a_pause_that_two_gateways_have_shared_with_the_ledger` for the gateways, and `no_leeway_passes_an_edit_whose_stamp_was_not_checked` for the ledger.

**Cost.** An upload of bytes that its gateway has taken in the last 2 to 3 s waits for three nodes' dates, and so does a command's second edit of one thing. So does a gateway's first edit, if no node has yet told it the date: without that, `scripts/repros detour-4` showed again. The notes of stalls are gone, with their reads and writes.
A request that has waited for over 8 s may get 503 for its own client's last edit if the ledger has stalled at any time since, and that edit came within a quarter of a second of its last byte.
