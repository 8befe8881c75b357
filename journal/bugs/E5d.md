# E5d: an advance around an outage that was noticed late replaced healthy nodes

**Found by** the simulator, in seeds 11002094 and 11004119 of f5fe1444.

**How it showed.** In the first, the network split for 1.8 s of a dead-after of 2 s, and then the only coordinator crashed. When it was back it called three nodes dead, and an `epoch advance` replaced them 0.3 s before they were heard again.
In the second a node was waiting for a frozen coordinator when the network split. It was replaced just after the outage, though its own silence had lasted only half of dead-after when that began. Nothing was lost.

**Cause.** A node is excused for an outage unless its fault had lasted dead-after before it, and both ends of that were misjudged.
During an outage its silence included the time in which the coordinators had heard nobody. And an outage was dated when it showed, which is half of dead-after from its beginning.

**Fix.** `Fleet::diagnose` takes the deaf time off a silence during an outage too, and `outage_behind` allows for the time that an outage takes to show.

**Tests.** `an_outage_that_a_crashed_coordinator_notices_late_gets_no_healthy_node_replaced`, `nor_does_one_that_begins_just_before_a_silence_has_lasted_dead_after`. They deal the evidence directly.
The earlier tests replayed the two seeds, which any other change gives another history. Both seeds pass on d0dc5ecb with only this fix.

**Cost.** A node that dies up to one and a half times dead-after before an outage shows waits for its end to be replaced, where that was once dead-after.
