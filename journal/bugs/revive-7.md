# revive-7: a node that turned up for a second rebuild got no shard

**Found by** an independent test of the fixes to the rebuild.

**How it showed.** A node was left out of one rebuild, and listed in the next. Ten sound nodes then couldn't survive the loss of one, until the next change.

**Cause.** The fix for [outside-1](outside-1.md) planned without every node that the memos no longer named.

**Fix.** It plans without only those that have retired. The others' old slivers still count for nothing, and they stay previous holders.

**Test.** `a_node_that_has_only_been_replaced_gets_slices_again`.

**Cost.** None.
