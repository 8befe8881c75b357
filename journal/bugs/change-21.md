# change-21: `epoch advance` gives another bound than `epoch plan` told

**Open.** No fix has been tried.

**How it shows.** The disks' timed rates halve between the two commands, and nothing else changes. The part of the bound that goes by bytes doubles.

**Cause.** `Coordinator::advance` plans anew, from the latest heartbeats, and answers with only the epoch.

**A fix to try.** Reuse the last plan's `Pace` while its committee is the same, and have `advance` print the bound.

**Test.** `a_change_has_the_bound_that_its_plan_told`.
