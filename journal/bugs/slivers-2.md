# slivers-2: the file system's own errors passed for missing files

**Found by** an independent test of the store.

**Seen.** While a disk gave zeros, ext4 failed to look names up. The nodes forgot whole files, and 35 blobs of 40 were lost.

**Cause.** That error counted as damage if the disk answered, and a read of the identity that gave zeros counted as an answer.

**Fix.** Zeros are no answer, nor is an empty file. And what a missing file held is only [doubted](../doubts.md), so it comes back with the file.

**Tests.** `a_disk_that_gives_zeros_for_its_identity_does_not_answer`, `reads_that_lie_for_a_while_cost_a_running_store_no_sliver`.

**Cost.** As [slivers-1](slivers-1.md).
