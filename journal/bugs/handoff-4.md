# handoff-4: in a change, one rack of ten counted for more than f

**Found by** an independent test of changes of fleet.

**How it showed.** Two of ten like racks each had a node replaced. During the change `maintenance` was refused for one of them, and without it the margin was -50, though each committee had lost only f.

**Cause.** The margin counted a moving shard as failed if either of its ends had, in one sum.

**Fix.** It is the worse of two sums. Stripes from before the switch rely on the previous holders, and later ones on the new. So is `nodes_can_fail`. After a change that was superseded, or a rebuild, both ends still count for the older stripes, since a slice may be back with a node that had it before.

**Test.** `in_a_change_each_committee_has_a_margin_of_its_own`, `a_holder_that_has_its_slices_back_counts_for_what_it_had_before`.

**Cost.** None.

That was not enough: [plan-1](plan-1.md), and [plan-1b](plan-1b.md).
