# life-7: a gateway that was cut off from the coordinators went on serving a deleted blob, once the oldest nodes had retired

**Found by** an independent test of a blob's life.

**How it showed.** 30 nodes. A gateway reads a blob, and is cut off from the coordinator. Replace the five oldest nodes. Delete the blob, and read it through that gateway. 200 with the whole blob, 15 s after the other gateway began to answer 410. No node is cut off, silent or restarted, and 25 of the 30 holders that the gateway knows have heard of the deletion. If the five newest nodes are replaced instead, it answers 503.

**Cause,** as the code then was. crates/client/src/lookup.rs, `is_deleted`, always asks the five holders with the lowest numbers, which are the oldest and so the first to leave. crates/node/src/local_state.rs, `is_garbage`, answers `false` both for "it is live" and for "I no longer follow that volume", and the gateway counts both as witnesses.

**The same mistake.** By reading, a node that is still loading its live sets gives the same `false`.

**Fix.** A node is a witness only if its live set has the stripe. The gateway draws nodes at random until three are, and forgets the blob once one calls it garbage. If none is, and some have handed the volume on, it answers 503.

**Test.** `nodes_that_have_retired_are_no_witnesses_that_a_blob_exists`, and `scripts/repros life-7`.

**Cost.** A gateway that stays cut off until all the holders that it knows have left serves nothing.
