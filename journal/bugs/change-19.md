# change-19: healing could leave no time for reading back

**How it showed.** One `scripts/simulate --rot` seed in about 450 overran its bound, and lost nothing: 720332, on f9ad484. On the grid, f shards had rotted in the last epoch, and f more
rotted late in this change. The change took 78 s of a bound of 64.5.

**Cause.** Healing both took the helpers' whole repair rate, and [reading back](change-4.md) went behind repair. The change could have given up on the second f, but not on all the helpers.

**Fix.** The heartbeat response says when the change is due. Once a node needs nine tenths of its rate to have read all by then, with 8 s to spare, reading takes that and leaves repair a tenth.
A node that can't make it anyway leaves the rate to repair. The bound is as it was.

**Test.** `healing_rot_leaves_the_helpers_time_to_read_back`. On the grid four seeds took 166 to 201 s of 164.6 without the fix, and each gave up on two sound helpers. With it they take 163.8 s, and give up on the two that rotted.

**Cost.** Late in such a change, repair has a tenth of those helpers' rate for up to 1.1 T. A field in the heartbeat response, with a default.

If the two rots overlap, the change could still be late: [change-19b](change-19b.md).

**An independent check** gave each call to a disk a quarter of the time that the rate allows for a sliver. Reading paid, then read, and so fell short of its nine tenths.
All four seeds gave up on sound helpers, and three took 188 to 190 s. Now it may be 2 s ahead of its payments, and they keep the bound, also with disks half as slow again.
`time_at_the_disk_does_not_keep_the_helpers_from_reading_back` and `a_caller_that_pays_first_loses_no_time_at_the_disk` show that.

It found two more weaknesses by reading, which became [change-22](change-22.md).
