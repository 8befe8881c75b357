# unsettled-plan: in a crowded fleet, the change after a change moved slices again

**Found by** `every_plan_is_safe_stable_and_blind_to_order`, which failed in 11 runs of 287, and after a first fix in 1 of 569.

**How it showed.** With nothing changed, the next plan moved slices: 133 of 360 in the worst case, to let a rack hold more. No promise about data or time depends on that.

**Cause.** Whether bytes fit is not searched in full. A plan that left a node short of its share, for want of room, was taken for unbalanced by the next, which searched again.
That could end elsewhere, or fail and raise the racks' limit, from where the lower one was in reach again. The first fix planned again from the result up to 16 times, and so only went round that circle.

**Fix.** The [planner](../../crates/protocol/src/planner/mod.rs) leaves alone any placement that its search could have ended with (`is_settled`). So planning again from a result can only reach a better limit,
or add volumes that had to wait, and it does that until nothing changes.

**Test.** `a_plan_that_only_just_fits_is_the_last`, and the random test.

**Cost.** If nothing else has to move, a node that is short of its share is not topped up once one more slice might not fit, were all of them as large as the largest. Planning takes no longer:
with 3,800 nodes that are 79% full, 0.2 s for a week's churn and 15 s to replace one in 13 (`slow_plans`), before either fix and after.

**Limit.** That is for fleets whose nodes may all gain. A plan that is made while some are failing or in maintenance does without them, and the next may move more.
