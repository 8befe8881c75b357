# rotted-retired: a rebuild offered a node for erasing that had the only copy of some slivers

**Fixed.** It lost no blob. **Found by** the simulator's seed 33, [in a soak](../ci.md) of 618ba34d with the fix of [woken-gateway](woken-gateway.md).

**How it showed.** Both identity files of a holder had rotted when the ledger was rebuilt. `status` called it `retired` at once, and it had the only copy of four shards of a new stripe.

**Cause.** Such a node has no memo, so the rebuild presumes that it has retired. It stayed a previous holder only of the slices of which no other node had anything. One older stripe on another node was enough to drop it.

**Why it is no loss.** The scan counts no sliver of a node that may have retired, and mends every stripe to n − f shards without it. If that fails, the node is kept. So erasing it cost redundancy until the holders had rebuilt those slivers, and the node had failed in any case.

**Fix.** If only the loss of its identity has put a node in doubt, it stays a previous holder of all that it has. It retires when its successors are ready, as any leaver does.

Keeping every node in doubt that has more of a slice than its successor was rejected. One that really has retired has more whenever it keeps a discarded copy, and may be erased at any moment.

Seed 33 was replayed on that code, and failed as before. With only this fix added, its log is the same up to the rebuild, and it passes.

**Test.** `nor_is_one_whose_identity_has_rotted_with_the_only_copy_of_a_sliver`.
