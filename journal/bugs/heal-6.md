# heal-6: `epoch advance --supersede` left over f shards on dead nodes, and nothing said why

**Found by** an independent test of the core.

**How it showed.** Both successors in a change died, with no other node to take over. `status` advised superseding, which moved nothing, and then advised it again.

**Cause.** The planner keeps failed nodes that it has no room to replace. Only `status` said so, and only between changes.

**Fix.** `epoch plan` says it too, as do `status` and `epoch advance` while a change is stuck. They name the leavers whose retirement could be undone.

**Test.** `a_plan_says_that_it_keeps_dead_successors_and_who_could_stay_instead`.

**Cost.** `status` makes a plan during a stuck change.
