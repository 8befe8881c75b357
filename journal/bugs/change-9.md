# change-9: nodes that only their peers could not call left the margin full

**How it showed.** A firewall kept the other nodes from calling the holders of over 2f shards. Nothing could be repaired, yet `status` showed the full margin, and after two minutes it called a healthy node with a new disk `stalled`.

**Cause.** Only coordinators and gateways gave evidence of whether a node can be called.

**Fix.** Each node is probed by seven holders, spread over the fleet, which say in their heartbeats how that went. If over two thirds of them fail for dead-after, while the coordinators reach it, it is `cut_off_from_peers`.
"None can" would miss a subnet whose nodes can call each other. The node counts against f and is given nothing. It isn't replaced, since the fault may be the callers'.
It still counts as readable, because editors can read it, and repair must not call its stripes lost.

**Test.** `a_newcomer_that_no_other_node_can_call_is_given_nothing_until_they_can`; `nodes_that_their_peers_cannot_call_are_named_and_a_repair_that_needs_them_is_not_blamed`.

**Cost.** Seven more connections each way for each node, with a probe on each once in dead-after, and about 300 bytes in a heartbeat response. A new fault in `status`, which an older program can't read in the ledger, and fields with defaults in the liveness record.

`a_change_says_that_it_is_late_and_then_whom_it_gave_up_on` cut a successor off from its peers both ways. That is now diagnosed before the bound, so the change isn't late.
The test now drops only the successor's own calls, and asserts all that it did.

**An independent check** found two holes. A fleet that was split into halves kept its full margin, since no node failed two thirds of its watchers. Most now suffice, of those that can call others
(`a_fleet_that_is_split_in_two_has_no_margin_and_the_smaller_side_is_named`). And a switch, which gives nodes new watchers, cleared the fault for dead-after
(`a_node_stays_cut_off_from_its_peers_until_its_new_watchers_have_tried_it`). The repro failed only when the nodes had joined out of order, and `status --json` now lists them by name.
