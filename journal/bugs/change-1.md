# change-1: a slow plan never committed, and stopped all writes

**How it showed.** Nodes died in a large fleet that was nearly full. The early change never began, and uploads waited or failed from then on.

**Cause.** The planner ran inside the transaction, in the reconcile pass, `epoch advance` and `retire`. Such a plan takes seconds, so the
transaction timed out, and the next pass planned again. `epoch plan` ran it on a thread that serves calls.

**Fix.** Every plan is made from a snapshot on a blocking thread ([`planning.rs`](../../crates/coordinator/src/planning.rs)). The transaction checks
that no command or switch has come between, and plans again if one has. Nodes that join, fail or recover meanwhile don't spoil a plan, or in a large
fleet none would hold. Changes that start by themselves have a loop and a transaction of their own, so liveness never waits for them.

**Tests.** `dead_nodes_are_replaced_in_a_fleet_that_is_nearly_full`, on both databases, and `a_plan_outlasts_joins_and_failures_but_no_command`.

**Cost.** `retire` takes one more transaction. A node that fails while a plan is being made may be given slices, as if it had failed just after the switch.

**An independent check** tried plans that go stale, and looked for other callers that wait for a plan. It found that `status` did, for its warning about the
next change, and with it `epoch advance`. Callers queued, and each planned again if the view had changed, as it does while nodes fail. Now one plan is made at a
time, and `status` waits 2 s at most, so that warning may be as old as a plan takes (`status_does_not_wait_for_a_slow_plan_and_shows_it_later`).
A change still can't begin while operators' commands about nodes come faster than a plan is made.
