# last-back: a change finished without the last nodes back from a partition

**How it showed.** Just after the coordinators' partition had ended, a change finished at once, without two healthy nodes. An upload got 503, `some of the upload was lost`. Nothing was lost or replaced.

**Causes.** Nodes come back over a few seconds, and once all but f shards had, the rest counted as failed. And the ledger's clock runs while coordinators that can reach it hear nobody, so the partition used up the bound.

**Fix.** For the 5 s that reconnecting may take, a change waits for such nodes, though not past its bound. And time in which no node at all is heard is [left out of the change](../../crates/protocol/src/fleet/evidence/deafness.rs),
but for its first 5 s and two heartbeats. The upload's message is now given only if the stripe would be unreadable even with all the silent nodes ([A9](A9.md)).

**Test.** `a_change_waits_for_the_last_nodes_back_from_a_partition_of_the_coordinators`. It was not staged on real processes.

**Cost.** After an outage a change may finish 5 s later. Its time in `status`, and the schedule, leave out such a partition, as they do a time with no coordinator.

**An independent check** found that the upload's message still counted nodes that were called dead as empty, without asking them. That is [fixed](called-lost.md), as is [a fault in finding the time to leave out](E5b.md).
