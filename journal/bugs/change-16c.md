# change-16c: a newcomer took every slice of a neighbour with a short fault

**How it showed.** In seed 10200192 of 222ae145 a rack had a node in maintenance, a newcomer, and a node that a partition had cut off. A change just as that ended gave all of the third's 13 slices to the newcomer. Its share was 7.

**Cause.** A node with a fault may gain nothing, so a plan has no lower bound for it. The newcomer has one, and the node in maintenance gives nothing up, so all of it came from the third. [change-16b](change-16b.md) saw that, but its second plan only thins no domain.

**Fix.** That second plan also gives such a node the lower bound that a healthy one has. If the newcomer's share then can't be met, it goes short.

**Test.** `a_newcomer_does_not_empty_a_node_that_may_not_gain_for_want_of_a_pinned_ones_slices`, which failed first. The seed has the same history up to that plan, which leaves the node 8 slices, and then passes.

**Cost.** The newcomer gets the rest of its share in a later change. No plan changes unless a node is in maintenance and another would be emptied.

**An independent check,** by reading, found that the planner's loop still ends, and that a plan is still found.
