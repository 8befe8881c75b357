# C4: the bound went by no disk's writes, and by no successor's disk

**How it showed.** As [storm-2](storm-2.md) did: a change was late, or gave up on sound successors, if their disks couldn't store at the repair rate.

**Cause.** Repair's writes go round the store's scheduler, which was what timed a disk. And the plan looked at the present committee only.

**Fix.** [Writes are timed](../repair-rate.md#timing-a-disk), both repair's and a speed test's, so an empty disk has a figure within a second. The plan goes by the slower of the two committees.

**Tests.** `a_disk_is_timed_by_the_repairs_that_it_stores`, `the_bound_goes_by_the_disks_of_successors_too`.

**Cost.** A disk has one figure, so one that is slow only to write lengthens all of T, and not just the filling.

**An independent check** found the tests as strict as the expected failures that they were. The figure for repair's writes changed only with more of them, so a disk that was slow in one change kept it, and lengthened later bounds.
Now it is forgotten once a speed test is twice as fast as those of its time: `slow_writes_count_only_until_the_disk_has_recovered`.
