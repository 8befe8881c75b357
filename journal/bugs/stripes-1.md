# stripes-1: one slow disk set the pace of a rebuild on the grid

**Found by** an independent test of stripes and repair.

**How it showed.** One of 20 nodes was dead, and another's disk read 300 KB/s. The successor was ready after 79 s, for a bound of 22, and the change gave up on it.

**Cause.** A sum waited for every term, a decode for every primary, and a holder for every survivor. [sweep-2](sweep-2.md) had been fixed only for Red Stuff.

Its tests found two more of the kind. A survivor whose hung disk held every thread never answered a call for sums, so the successor was never ready. And with under ten successors a decode waited for the slowest to store its slivers.

**Fix.** A holder that is behind [finds the slow nodes, and plans without them](../slow-helpers.md). Sums and decodes pass the disk's watchdog, as reads do.

**Tests.** `a_helper_with_a_slow_disk_makes_no_successor_late`, `a_helper_whose_disk_hangs_makes_no_successor_late`, `slow_helpers_hold_up_no_decode`, `a_slow_successor_holds_up_no_other`, and `scripts/repros stripes-1`, in which the successor is now ready after 6 s.

**Cost.** Going round a node reads as much as if it were dead. The slow node must still read back what it holds, and the change waits for that until twice its bound, as promise 11 says.
