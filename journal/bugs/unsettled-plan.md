# unsettled-plan: in a crowded fleet, the change after a change moved slices again

**Found by** `every_plan_is_safe_stable_and_blind_to_order`, which failed in 11 runs of 287.

**How it showed.** With nothing changed, the next plan moved a slice. No promise about data or time depends on that.

**Cause.** Whether bytes fit is not searched in full. The planner looked again from its own result only if space had raised a domain's limit, and not if it had only filled a node.

**Fix.** It also looks again if one more slice would leave any node crowded.

**Test.** That one, whose first failing case is kept in `proptest-regressions`.

**Cost.** A crowded fleet's plan takes twice as long.

**Left.** The test has since failed in 1 run of 569, on a fleet of 60 shards in 8 racks whose next plan moved 133 slices. That has not been traced.
