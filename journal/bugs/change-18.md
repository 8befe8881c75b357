# change-18: on hard disks, reading back starved the rebuild

The fix of [change-4](change-4.md) caused it, so no release had it.

**How it showed.** On 20 emulated hard disks under Red Stuff, with one leaver crashed, a change with a bound of 60 s hadn't finished after 120. Without reading back it took 54.
Helpers logged `the disk has not answered for 5s` 44 times, 40 of them while they were reading back, and the successor's healing started over.

**Cause.** Reading back went behind repair for the repair rate, but not for the disk, which was the scarcer. The disk's scheduler takes turns by the request. A helper makes one for each
sliver of 28 KB, and reading back put 2 MB between every two. So a helper gave 1 MB/s, its watchdog took the wait for a hung disk, and it refused its callers.

The pass also had the disk read about 1.4 times what it held, by a trace of one node. A step of 4 MB ended within a piece, which is fetched whole, and passed over neighbours that the next step wanted.

**Fix.** A step begins only when no read for repair is under way or waiting, so such a read shares the disk with one step at most. Repair that the rate holds back leaves gaps, and reading back has those.
On a hard disk a step is up to 16 MB, still in requests of 2 MB, and a scrub's step ends where an extent does. The bound is unchanged.

**Tests.** `reading_back_leaves_the_disk_to_a_repair_that_is_reading`, and `a_hard_disk_is_read_back_in_long_requests_and_no_byte_twice`, which read 1.21 times the bytes without the fix.

**Cost.** Up to 16 MB of a node's memory for a step, and more for what it passes over. A disk that repair never left idle was read back only afterwards: [change-22](change-22.md).

**What was left** is in [storm-1](storm-1.md) and [storm-2](storm-2.md). [change-4](change-4.md#measured) has the figures.
