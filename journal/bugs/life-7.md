# life-7: a gateway that is cut off from the coordinators goes on serving a deleted blob, once the oldest nodes have retired (open)

**Found by** an independent test of a blob's life.

**It takes.** One fault that lasts through a routine change: a gateway has no coordinator while the oldest nodes are replaced, and those are not yet unplugged.

**Trigger.** 30 nodes. A gateway reads a blob, and is cut off from the coordinator. Replace the five oldest nodes. Delete the blob, and read it through that gateway.

**Seen.** 200 with the whole blob, 15 s after the other gateway began to answer 410. No node is cut off, silent or restarted, and 25 of the 30 holders that the gateway knows have heard of the deletion. If the five newest nodes are replaced instead, it answers 503.

**Cause.** crates/client/src/lookup.rs, `is_deleted`, always asks the five holders with the lowest numbers, which are the oldest and so the first to leave. crates/node/src/local_state.rs, `is_garbage`, answers `false` both for "it is live" and for "I no longer follow that volume", and the gateway counts both as witnesses.

**The same mistake.** By reading, a node that is still loading its live sets gives the same `false`.

**Why it is open.** No fix has been tried yet. Suggested, from reading: have a node that can't tell answer with an error, so that it is no witness. Draw the witnesses at random, and ask more until three know.

**Test.** `scripts/repros life-7` runs [its script](../../repros/life/a-cut-off-gateway-serves-a-deleted-blob-once-the-oldest-nodes-have-retired.py), which is expected to show the bug.
