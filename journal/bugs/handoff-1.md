# handoff-1: a change that superseded another was told far too short a bound

**Found by** an independent test of changes of fleet.

**How it showed.** A large node was leaving, and a second later the change was superseded. The plan said 44 s where the first had said 287, and the change gave up on 24 sound nodes.

**Cause.** The forecast counted only holders, and only slices whose holder changes. A leaver is no holder after the first switch.

**Fix.** A slice that has yet to arrive counts for its previous holders: in T, in the disks' rate, in the derived repair rate, in the bytes to copy or rebuild, and among the leavers. That also covers a change after one that gave up on nodes.

**Test.** `a_change_that_supersedes_another_has_time_for_what_that_has_yet_to_move`.

**Cost.** The ledger doesn't know how much of such a slice has arrived, so it counts whole.
