# C4: the bound goes by no disk's writes, and by no successor's disk

**Open.**

**How it shows.** As [storm-2](storm-2.md) does: a change is late, or gives up on sound successors, if their disks can't store at the repair rate.

**Cause.** Repair's writes go round the store's scheduler, which is what times a disk. And `Fleet::disk_rate` looks at the present committee, and not at the planned one.

**A fix to try.** Time writes too, and take the rate from both committees.

**Test.** One for each cause: `a_disk_is_timed_by_the_repairs_that_it_stores`, `the_bound_goes_by_the_disks_of_successors_too`.
