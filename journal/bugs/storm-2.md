# storm-2: the bound took a disk that hadn't been timed for fast

**How it showed.** On emulated disks of half the repair rate, Red Stuff ended a change at 74.5 s, twice its bound, without a sound successor. The grid took 23 to 26 s, of 23.

**Cause.** A disk was timed only once it had given 500 MB to background reads, and the plan left out those that hadn't been. And a read-ahead counted in full each time, though the page cache had it, so a disk that had helped a rebuild seemed fast.

**Fix.** A node [tests its disk's speed](../repair-rate.md#timing-a-disk) from its start on, and scales that by the time that editors leave. A read-ahead is not timed. [C4](C4.md) is the rest of this.

The formula is the same, and T is now true. Those disks do 25 MB/s, and editors keep them 58% busy, which leaves at most 10.5. So to read the 420 MB of one node takes at least 40 s, where the bound had 8.4.

**Tests.** `the_disks_have_been_timed_before_a_change_with_data_is_planned`, `an_empty_disk_is_timed_by_a_speed_test_that_leaves_nothing_behind`, `a_speed_test_that_is_cut_short_or_fails_at_any_step_harms_nothing`,
and those in `store/src/speed.rs`. [storm-1](storm-1.md#earlier-runs) has the runs.

**Cost.** Up to 1.6% more written and read, and uploads wait behind each test: three syncs, or about 60 ms of a hard disk. Where the disks are slower than the repair rate the bound is longer, and so is the wait for a holder that has failed.
A machine whose processors are overloaded makes its disks look busier than they are.

**An independent check** read the speed test against a crash, a full disk, a spare segment and the probe for zeroed files, and found no harm. It runs in the writer, beyond the log's end, and a replay took its zeros for debris. It now writes [fillers](reap-1.md).
Two limits stay. `epoch advance` plans anew, so if a disk's figure has moved by a fifth since `epoch plan`, or a new node has sent its first, the change has another bound than the one told. `status` shows it.
And a disk whose reads hang now stops its writer too, at the next test.

**It caused a hang,** which `a_disk_that_hangs_does_not_hang_the_rebuild` met. A node asked for the free space before each test, on the task that serves, and a hung file system may not answer that. The writer now asks.
`a_hung_disk_does_not_block_whoever_asks_for_a_speed_test` shows it.
