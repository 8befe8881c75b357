# undone-retirement: a node exited just after its retirement was undone

**How it showed.** In seed 10200145 of 222ae145 a node started while it was retired. The operator undid that, the node joined again, and it exited with "another process has joined".

**Cause.** Its next heartbeat went to the other coordinator, which had yet to read that join from the ledger, and so took this run for a stranger. A first join's commit goes with the heartbeats, and makes a coordinator catch up. A second one's didn't.

**Fix.** It does, until a heartbeat has been answered.

**Test.** `a_node_whose_retirement_is_undone_is_not_disowned_by_a_coordinator_that_is_behind`, which failed first. The seed has the same history up to that heartbeat, and then passes.

**Cost.** None.

**An independent check,** by reading, found nothing: the extra mark is sealed, and is dropped after the first answer.
