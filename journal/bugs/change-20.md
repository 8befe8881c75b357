# change-20: a dead node that restarted counted as well, though nobody could call it

**Seen.** In one simulated seed a node that couldn't be called went silent, and restarted at the same address. `status` then claimed more margin than the disks had.

**Cause.** A node has one diagnosis, so silence took the place of `unreachable`. A restart cures silence and forgets the failed probes, and a join was probed only at a new address.
So for dead-after the node counted as well, and a plan could give it shards.

**Fix.** A dead node's join is probed, as a newcomer's is. One that is unreachable when it asks stays so, even if it dies before its join is decided.

**Test.** `a_dead_node_that_restarts_counts_as_well_only_if_it_can_be_called`. The seed showed nothing after the next change to the code.

**Cost.** A dead node's join waits for one small call. If that coordinator can't call it, the join takes up to 10 s more, and the node counts as unreachable until some coordinator can.
