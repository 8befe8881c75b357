# E5c: a partition made a short disk fault count as a long one

**How it showed.** In seed 9901576 of e345fdc all three coordinators were cut off from the nodes for about 5 s, which was dead-after. As that ended, one node's disk refused reads for 0.9 s.
An operator's change 0.3 s later replaced the node.

**Cause.** A failure that turns into another counts from the first one's start. The node had been called dead, like all the others, and its first heartbeat turned that into a disk fault of over 5 s.
The end of an outage restarts the clock only of faults that look like a partition, which this no longer did.

The other order had the same mistake. A node that had reported a disk fault just before a partition couldn't take that back. From when the report was dead-after old until the node was called dead, a change replaced it.

**Fix.** A fault doesn't take its age from one that was listed as [`cut_off`](E5a.md). And whatever its diagnosis, a node that hasn't been heard for half of dead-after is excused by an outage as a silent one is.

**Tests.** `a_partition_adds_nothing_to_a_disk_fault_that_follows_it` and `nor_to_one_that_came_just_before_it`. Both failed first.

**Cost.** A disk that fails for good in an outage, or just before one, is replaced dead-after after its node is heard again, and not at once. It counts against f as soon as before.

**An independent check** read the fix against crash loops, outages that never end, and both orders of the faults. None left a broken node unreplaced.
