# disks-8: rot in a trailer passed every change, and a lost index then cost the file

**Found by** an independent test of a node under faults of its machine.

**Seen.** One bit flipped at the end of some slice files, on one node in each of three epochs. Then those nodes lost their index, and 10 blobs were lost.

**Cause.** Nothing read a trailer until the index was lost. A file without a sound one was then deleted, or cut back to an earlier one.

**Fix.** Reading back verifies each trailer, and a flawed one is written again. Without an index, a file that doesn't end with a sound trailer is [searched](../doubts.md) for its pieces.

**Tests.** `what_has_been_read_back_needs_no_rotten_block_after_a_restart`, `a_lost_index_costs_no_sliver_of_a_file_whose_last_trailer_has_rotted`.

**Cost.** A seek for each file in each change: about 4 minutes for a hard disk of 20 TB.
