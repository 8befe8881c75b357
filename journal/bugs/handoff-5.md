# handoff-5: a healthy machine that took a retired name was called sick

**Found by** an independent test of changes of fleet.

**How it showed.** Two minutes after it started it had the fault `stalled`, and a change straight after `retire --undo` gave it nothing.

**Cause.** A node calls itself stalled until it has called its peers, which a retired one may not do.

**Fix.** A retired node's word on that is left out.

**Test.** `a_retired_node_is_not_taken_for_stalled`.

**Cost.** A node that did stall, and was retired, takes two minutes after an undo to show it again.
