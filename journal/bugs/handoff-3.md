# handoff-3: `retire` and `epoch plan` accepted, without a word, a change that stopped all uploads

**Found by** an independent test of changes of fleet.

**How it showed.** Three of 20 nodes were retired from a fleet that was 70% full. Every command succeeded, and from the middle of the change every upload got 503.

**Cause.** Plans may fill nodes to 90%, uploads stop at 80%, and nothing compared the two.

**Fix.** `Fleet::fill_after` works out a plan's fill, scaled so that the present committee would give the present fill. `retire` refuses healthy nodes that would take the fleet past the mark. Failed ones may still go, since repair comes first. Then `retire`, `epoch plan`, `epoch advance` and `status` all warn, from [one place](../../crates/coordinator/src/harms.rs).

**Test.** `near_the_mark_no_healthy_node_may_leave_and_past_it_begun_uploads_go_on`, `a_plan_says_that_it_would_stop_uploads`.

**Cost.** `retire` takes one plan more, or two near the mark. Near it successors must join first, and a node that has just died must have been silent for 5 s. The answer to `retire` gains `warning`, and `status` gains `plan_warnings`.
