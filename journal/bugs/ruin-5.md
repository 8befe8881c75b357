# ruin-5: the acknowledgements of a node that was started while retired never lapsed

**Found by** an independent test of the fixes to the store. It is a way round what closed [doubt-4](doubt-4.md)'s last case. No loss was shown.

**Cause.** When its retirement was undone the node joined again, but went on naming the incarnation of a retired node, which is above all others.

**Fix.** It names the new one.

**Test.** `a_node_whose_retirement_is_undone_is_not_disowned_by_a_coordinator_that_is_behind` has one more assertion.
