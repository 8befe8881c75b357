# failover-12: a rolling restart went on past a node that had not come back

**Found by** an independent test of the packaged fleet.

**How it showed.** `nodes --unready` was empty and the margin whole, so `maintenance` let the next node go.

**Cause.** All three waited for `dead-after`.

**Fix.** A node that has been silent for 5 s while others are heard is behind, and counts against f. `maintenance` also dials every node, and counts at once those whose machines refuse the connection.

**Tests.** `scripts/repros failover-12`, and `no_other_node_may_go_once_one_has_stopped`.

**Cost.** The margin falls sooner. `maintenance` takes up to a second longer if a machine is silent.

**What is left.** For those 5 s `status` still shows a stopped node as well. So does `maintenance`, if the node is frozen, or its machine is off or cut off. `a_node_counts_against_f_from_the_moment_that_it_stops` shows that, and is expected to fail.
Only time tells such a node from a slow one. To count every node that doesn't answer within a second would refuse a sound rolling restart on a busy fleet, so that wasn't built.
