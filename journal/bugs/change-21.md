# change-21: `epoch advance` gave another bound than `epoch plan` told

**How it showed.** The disks' timed rates halved between the two commands, and nothing else changed. The part of the bound that goes by bytes doubled.

**Cause.** `Coordinator::advance` planned anew, from the latest heartbeats.

**Fix.** An admin's `epoch plan` [keeps the figures that it went by](../../crates/coordinator/src/told.rs) in the ledger. The next change goes by them, whichever coordinator begins it and
whoever is in its committee, if it begins within an hour. As ever, T counts what is stored at the switch.

**Test.** `a_change_has_the_bound_that_its_plan_told`, which now advances through the other coordinator.

**Cost.** A plan writes a document of about 5 bytes a node, and takes no commit number. If the disks really have slowed since the plan, the change says that it is late, where it used to lengthen its bound.

**An independent check** found that a token with the role `read` could overwrite the figures between the two commands, by looking at the plan. The bound was then 7,581 s, where 5,595 had been told. Any role but an admin's now
gets a new call, `PreviewEpoch`, which shows what a change would go by and stores nothing. The test has such a reader. Of two admins' plans the later counts.

By reading: figures that have become too hopeful do no more than disks that slow just after the switch. Holders with at most f shards are given up on, count against f, and leave their predecessors `retiring`.
A plan always took a transaction, so it needs a writable ledger no more than before.
