# E5a: an operator's change in a partition replaced healthy nodes

**How it showed.** Five nodes of ten, with 10 shards where f is 4, were cut off for 30 s. That counts as an outage, so no change started by itself. But `epoch advance` replaced them.

**Cause.** Only `Fleet::trigger` looked at the outage. `is_due_for_replacement` went by each node's own diagnosis.

**Fix.** During an outage the fleet lists the nodes whose fault may be no more than that, as `cut_off`, and no plan replaces them. Nodes that are really gone must still be replaceable, so it does if:

- the node was retired, or its fault had lasted dead-after when the outage was noticed;
- its machine refuses a connection when the command is given, as after a crash of the process;
- the command has `--trust-ledger`, which gives the missing nodes up.

The judge no longer excuses a node that an operator's change replaces in an outage.

**Tests.** `an_operators_change_in_a_partition_replaces_no_healthy_node`, `in_a_partition_a_change_still_replaces_the_retired_and_those_that_were_dead_before`,
`in_an_outage_a_change_replaces_only_nodes_that_are_known_to_be_gone`, and `healthy-nodes-stay`.

**Cost.** If machines with over 2f shards lose power together, they must be retired before a change lets uploads work again. `status` says so. In an outage `epoch plan` and `epoch advance` take up to a second more. A field in the fleet's record, with a default.

**What remains.** A firewall that rejects packets, where most drop them, looks like a crash. And a node whose own fault had lasted dead-after before the outage is replaced if it hasn't been heard since, though it may be well again.
One seed showed that: the change came 0.4 s after a ledger outage of 12 s. The judge now leaves outages out of the time since such a fault, but only for one of a whole dead-after.
Neither breaks a promise. The guarantees except a node whose machine refuses connections, and spare only one whose fault was shorter than dead-after. A replaced node keeps its copies until its successors have them.

**An independent check** read the fix for a failed node that is never replaced, and found none at up to 2f shards. It also judged that excuse, since it was added after a seed had failed. The promise allows it: the next change replaces a node
whose fault has lasted dead-after, and none is replaced for a shorter one. But the excuse added faults up, so two blips passed, even if they were at the same time. It now takes one spell of dead-after, with no break that a
heartbeat could be sure to show (`a_healthy_node_that_is_replaced`). Seed 4100108 does something else on later code, so it couldn't be held to that.
