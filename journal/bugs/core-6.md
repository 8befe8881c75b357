# core-6: under Red Stuff a rebuild is served from released copies, by a few old nodes, and the change is late (open)

**Found by** an independent test of the core.

**It takes.** One ordinary fault, within `--delete-after` of a growth. Old nodes read as many times their share as the fleet has grown, so the bound breaks from about fourfold.

**Trigger.** 6 nodes grow to 30, and the change finishes. Retire one of the first six, advance, and kill it. That is 34 shards.

**Seen.** 128 s against a bound of 107. The five old nodes each read 4.8 times what they hold, and 22 of the 24 new ones are not asked. `status` says that it is waiting for the new nodes. Once the released slices have gone, the same change takes 27 s.

**Cause.** A node answers an inventory query with every slice on its disk (node/src/inventory_query.rs, `holdings`). heal/availability.rs, `add_source` and `sort_sources`, rank those by node number and not by who holds them, and heal/redstuff/gather.rs, `helpers_for`, takes the first that cover the shards. The oldest nodes have the lowest numbers, and still have all that they gave away.

**The same mistake.** `add_source` takes a leaver that also has released slices for `Moved`, and so doesn't spare it. `take_copies` and `best_sources` have the same order. The grid kept its bound in three like runs, since it asks only unsettled nodes.

**Why it is open.** No fix has been tried yet. Suggested, from reading: split each holding by the roster, and use a shard that a node neither holds nor keeps only if no assigned node has it.

**Test.** `scripts/repros core-6` runs [its script](../../repros/core/released-copies-make-the-next-rebuild-late.py), which is expected to show the bug.
