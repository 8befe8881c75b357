# change-16b: a node in maintenance that nearly filled its domain got a neighbour replaced

**How it showed.** In seed 10000215 of e345fdc a fleet with f = 1 gained enough failure domains to thin them all. A node in maintenance held a slice of 29 volumes of 32. One healthy node went from 31 slices to 3, and another from 17 to none.

**Cause.** [change-16](change-16.md) spared only a domain that pinned nodes fill in every volume. With a little room left the others' shares can't be met either, so their lower bounds were dropped, and nothing kept one from losing all.

**Fix.** If a plan with pinned nodes takes every slice from a node that is to stay, it is made again without thinning that node's domain.

**Test.** `pins_take_no_other_nodes_last_slice` plans 1,500 such changes, of which 4 failed first. The seed has the same history up to that plan, and then passes.

**Cost.** That domain stays over f until the maintenance is over, as `status` warns. Such a plan is made twice.

**An independent check** read the fix, and found no fault. The planning ends, since each domain is spared only once, and the limits only loosen.
