# store-9: on hard disks, deletions made a change late

**How it showed.** With `--disk-kind hdd` and editors who delete, a change with two crashed leavers took 69 s, of a bound of 38, on disks as fast as memory.

**Cause.** Repairs and removals kept their order in one lane. A turn of the writer took one kind only, and at most four removals, and turns are 100 ms apart.
On flash too, a repair waited for every removal before it, and for the space of each to be given back.

**Fix.** A repair passes every removal but one of its own stripe, as an upload does, and doesn't wait for the reclaimer. A turn has a step of each kind.
Taking both in order would not have done: 400 removals would still have been 10 s.

**Tests.** `repairs_wait_neither_for_removals_of_other_slivers_nor_for_their_space`, which counts turns where the earlier test timed them, and `a_removal_passes_no_put`. [storm-1](storm-1.md#earlier-runs) has the runs.

**Cost.** An upload can wait behind a step of repairs and a step of removals, where it was one or the other. On a disk that is all but full, a repair can be refused just before a removal would have made room, and is tried again.

**An independent check** went through the orders of puts and removals of one sliver, and found no fault. A removal is taken only from the front, so it passes no put. A put passes no removal of its stripe, and in a turn
the puts go first. The reclaimer asks the index where a sliver now is, so it punches no fresh repair. The changed tests are as strict: `calls_take_effect_in_the_order_made_even_if_dropped` needs a barrier that passes nothing, which a repair no longer is.
