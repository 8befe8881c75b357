# change-16: a node in maintenance got a healthy neighbour replaced

**How it showed.** In the simulator, a fleet gained enough failure domains for each to hold at most f shards, while a node that held f of every volume was in maintenance. The other node of its domain lost every slice.

**Cause.** The node in maintenance keeps its slices (change-12), so thinning the domain fell wholly on its neighbours.

**Fix.** A domain that such nodes fill is not thinned until the maintenance is over.

**Test.** `a_node_in_maintenance_that_fills_its_domain_gets_no_neighbour_replaced`.

**Cost.** That domain stays over f for one more change, as `status` warns.

**An independent check** read the limits for a domain that is filled in all volumes or only in some, and found no eviction. [change-12](change-12.md) has a later fix to the same limits.
