# core-7: under Red Stuff an added node gets whole columns, so that its loss alone is rebuilt by fetching every blob (open)

**Found by** an independent test of the core.

**It takes.** One ordinary fault, in a small fleet that was founded with a multiple of five like nodes, such as the default 20, and has grown by one. A node has to hold five shards of a volume, so a fleet of 2,000 is not affected.

**Trigger.** 20 nodes get a 21st. It dies and is replaced.

**Seen.** 46 shards with 26 MB are lost, of an archive of 240 MB. `epoch plan` foresees 26 MB of traffic. Every stripe is decoded whole, and it takes 254 MB, or 9.7 times the loss. From 10, 15 and 25 nodes it is 4.4, 7.4 and 11.9 times. From 29 it is 1.0, since their runs don't line up with the columns.

**Cause.** crates/protocol/src/planner/numbering.rs, `make_offers`: each node gives up the *end* of its run of shards. Equal runs end at even spacing, so one taker gets shards 49, 249, 449, 649 and 849, which are a column (erasure/src/code.rs, `column_of`). Under Red Stuff `Code::bands` is 1, so nothing keeps a column apart. `RebuildCost::of` doesn't allow for the decodes.

**The same mistake.** Such a node also needs a stall of 4 s and a decode of the whole stripe for each upload that it misses, and it is what makes core-1 a matter of one fault.

**Why it is open.** No fix has been tried yet. Suggested, from reading: in `best_offer`, never give a node, or a domain, the last shard of a column that it doesn't have yet.

**Test.** `scripts/repros core-7` runs [its script](../../repros/core/an-added-node-holds-whole-columns-so-its-loss-fetches-every-blob.py), which is expected to show the bug.
