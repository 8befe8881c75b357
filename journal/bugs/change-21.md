# change-21: `epoch advance` gave another bound than `epoch plan` told

**How it showed.** The disks' timed rates halved between the two commands, and nothing else changed. The part of the bound that goes by bytes doubled.

**Cause.** `Coordinator::advance` planned anew, from the latest heartbeats.

**Fix.** `epoch plan` [keeps the figures that it went by](../../crates/coordinator/src/told.rs) in the ledger. The next change goes by them, whichever coordinator begins it and
whoever is in its committee, if it begins within an hour. As ever, T counts what is stored at the switch.

**Test.** `a_change_has_the_bound_that_its_plan_told`, which now advances through the other coordinator.

**Cost.** A plan writes a document of about 5 bytes a node, and takes no commit number. If the disks really have slowed since the plan, the change says that it is late, where it used to lengthen its bound.
