# slivers-4, disks-4: rot in the log's records passed every change

**Found by** independent tests of the store, and of a node under faults of its machine.

**Seen.** In each of three epochs one node's newest record had its header rot. Every change finished with a whole margin, and a plain restart then lost the blob.
On a hard disk it was the same with the record of a large repair (disks-4).

**Cause.** Until a checkpoint a record is all that names its slivers, and nothing but a start read it. The start then freed them.

**Fix.** A slice counts as read back only once the log's tail, the index and the checkpoint have been verified, and [written afresh](../doubts.md) if need be.
A start looks for a record's footer whenever its header doesn't parse, and sets aside what it still can't read.

**Tests.** `what_has_been_read_back_needs_no_rotten_block_after_a_restart`, `a_record_whose_header_has_rotted_is_found_by_its_footer`, `rot_in_the_log_is_gone_after_the_next_change`.

**Cost.** Each change reads what a start does: on a hard disk up to 1 GB. A node that finds such rot and is too full to flush counts against f.
