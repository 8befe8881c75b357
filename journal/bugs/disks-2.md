# disks-2: a dead file displaced its live successor

**Found by** an independent test of a node under faults of its machine.

**Seen.** Three nodes each failed once to delete some files. When they later lost their index, their starts deleted the files of 40 newer blobs.

**Cause.** A failed deletion was left to the next start. Without an index that took a range's oldest file, and deleted the others.

**Fix.** It takes the newest, and [searches](../doubts.md) the others, so neither a leftover nor an unfinished compaction costs a sliver. A failed deletion is tried again at each checkpoint and spot check.
Without a checkpoint, the removals in a `wal-N` from before a gap undo nothing in the slice files.

**Tests.** `a_file_that_could_not_be_deleted_does_not_displace_its_successor`, `and_is_deleted_once_it_can_be`, `a_lost_index_costs_no_sliver_of_a_file_that_was_being_compacted`.

**Cost.** After a lost index, a leftover's slivers come back until they are collected again.
