# change-19: healing could leave no time for reading back

**How it showed.** One `scripts/simulate --rot` seed in about 450 overran its bound, and lost nothing: 720332, on f9ad484. On the grid, f shards had rotted in the last epoch, and f more
rotted late in this change. The change took 78 s of a bound of 64.5.

**Cause.** Healing both took the helpers' whole repair rate, and [reading back](change-4.md) went behind repair. The change could have given up on the second f, but not on all the helpers.

**Fix.** The heartbeat response says when the change is due. Once a node needs nine tenths of its rate to have read all by then, with 5 s to spare, reading takes that and leaves repair a tenth.
A node that can't make it anyway leaves the rate to repair. The bound is as it was.

**Test.** `healing_rot_leaves_the_helpers_time_to_read_back`. On the grid four seeds took 166 to 201 s of 164.6 without the fix, and each gave up on two sound helpers. With it they take 163.8 s, and give up on the two that rotted.

**Cost.** Late in such a change, repair has a tenth of those helpers' rate for up to 1.1 T. A field in the heartbeat response, with a default.

If the two rots overlap, the change can still be late: [change-19b](change-19b.md).
