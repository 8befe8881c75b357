# judge-1: a drill called a node healthy and replaced, though it had retired it

**Found by** running drill 6 on a busy machine, where it showed in five runs of eight.

**How it showed.** "node-0 was replaced by epoch 4". The drill retires two nodes, advances, undoes the retirement, and supersedes the change.

**Cause.** The judge's, and not the cluster's. If the first change finished between the undoing and the superseding, the two nodes had no shards and were not leaving.
The judge excused that only in the simulator, which tells it who merely keeps old copies.

**Fix.** Where it isn't told that, a node that was leaving in the last `status` before a switch counts as replaced by that switch, with cause.
If it is recalled, and still has its old copies at the next switch, that one must give it shards, as before.

**Test.** `a_retirement_that_is_undone_is_a_reason_to_have_replaced_a_node_only_if_a_switch_came_first`. A retirement that is undone before the switch is still no excuse, nor is one that a later switch ignores.

**Cost.** A retirement that is undone between the last `status` and the switch is excused.
