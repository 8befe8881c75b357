# storm-1: on hard disks Red Stuff misses its bound when leavers with f shards crash

**Open.**

**How it shows.** On emulated hard disks the change took 62 s, of a bound of 55.5, in three runs of three. Survivors read 14.9 GB to rebuild 1.7. The grid took 12.8 s of 29.1.
That was before the fix of [simulator-1](simulator-1.md), and it has not been run since.
With one leaver of 20 crashed, on a busy machine, a change took 54 s of 49 before [reading back](change-4.md#measured), and 75 s of 60 with it. It then gave up on two sound stayers that had yet to read the last of their slices.

**Cause.** Not traced. Probably the bound takes the disks for as fast as the repair rate, though editors have a part of them, as in [storm-2](storm-2.md).
Helpers gave 12 MB/s. Each sliver that they read waits for a turn at the disk's scheduler, even if it is in the page cache.

**A fix to try.** Fix storm-2, and run it again.

**Test.** None of its own. It takes disks that seek, which neither the simulator nor the test suite has, and its cause isn't known well enough to test that.
