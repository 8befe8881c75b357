# change-3: whoever had a node's address answered for it

**How it showed.** Machines with over 2f shards were switched off, and new nodes took their addresses. After a change the old ones were `retired` at once, and deleted the only copies when they came back.

**Cause.** `InventoryQuery` didn't say whom it was for. A successor took the newcomer's "I have none of it" for the previous holder's, so the stripes were lost and that holder had been asked. `Audit`, `Check` and `Scrub` had the same flaw, which could call parts lost, or date an `fsck` by another node's scrub.

**Fix.** All four name their node, and any other refuses them. Of the other calls to a node, `Probe`, `HasJoined` and `ListHeld` already named it, an acknowledgement names its author, and slivers, symbols and sums are verified.

**Test.** `a_node_that_has_anothers_address_does_not_answer_for_it`.

**Cost.** A field in three messages.

**An independent check** read every call to a node, and found five more that named none: `IsGarbage`, and the rebuild's `Identify`, `SumRoots`, `DropStrays` and `Mend`.
Had an address changed hands in the middle of a rebuild, `DropStrays` would have deleted on the wrong node. Now all five name their node, and three of them its disk too
(`a_node_does_nothing_that_a_rebuild_has_meant_for_another`). That cost fields in four messages.

**A later independent check,** by reading, found that `Identify`, `SumRoots`, `DropStrays`, `Mend` and `IsGarbage` are each refused by another node before anything is read or changed.
