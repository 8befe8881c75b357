# change-2: no first committee once the nodes had been up for two minutes

**How it showed.** Every node of a new fleet turned `stalled`, and the first `epoch advance` found no node to plan with.

**Cause.** A node calls itself stalled from its start until it has called its peers, which it finds in the roster of volume 0. Before the first committee there is none.

**Fix.** No stall counts while there is no committee, as none does beyond f. A ledger that already has such verdicts loses them in the next liveness update.

**Test.** `nodes_that_wait_for_the_first_committee_are_not_stalled`.

**Cost.** Nothing.

**An independent check** read what follows the first switch, a rebuild and a spare that joins later, and found no other way for an idle node to stay stalled.
