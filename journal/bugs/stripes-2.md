# stripes-2: reading a hard disk's log ignored the repair rate

**Found by** an independent test of stripes and repair.

**How it showed.** At a repair rate of 1 MB/s, every node read 86 MB within 5 s of a switch.

**Cause.** With one read-back turn, a node passed over its whole log in one call, counted the slivers as read back, and never paid for them.

**Fix.** It does what it did with several turns: it moves the gathered slivers from memory to their files, which makes the log needless. They are then read back from those files, at the rate.

**Tests.** `with_one_turn_the_slivers_in_a_hard_disks_log_are_left_to_be_read_at_the_rate`, and `scripts/repros stripes-2`, in which a node now reads 5 MB.
The two tests of the pass over the log now have a disk that takes no writes, since otherwise the pass meets none of their slivers. They assert the same.

**Cost.** Each change cuts a hard disk's open extents in two. The pass had been [worth 7 to 16% of a change](../long-runs.md) on small disks. That was not measured again.

**What remains.** A disk that takes no writes still reads its log unpaid. So does every disk its index, and flash the headers of its newest records.
The flush is not paced: it writes what uploads would soon have had written.
