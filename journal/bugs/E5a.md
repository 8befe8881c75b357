# E5a: an operator's change in a partition replaces healthy nodes

**Open.** No fix has been tried.

**How it shows.** Five nodes of ten, with 10 shards where f is 4, are cut off for 30 s. That counts as an outage, so no change starts by itself. But the plan that `epoch advance` would carry out replaces them.

**Cause.** Only `Fleet::trigger` looks at the outage. `is_due_for_replacement` goes by each node's own diagnosis.

**A fix to try.** While over 2f shards are in trouble, let silence replace nobody who wasn't retired. An operator must still be able to replace nodes that are really gone.

**Test.** `an_operators_change_in_a_partition_replaces_no_healthy_node`.
