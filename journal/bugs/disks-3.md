# disks-3: a start punched out records for zeros in the page cache

**Found by** an independent test of a node under faults of its machine.

**Seen.** A disk gave zeros while the nodes collected some blobs. After a plain restart, 18 of the other 35 were lost.

**Cause.** A start read headers through the cache, took one that didn't parse for a torn write, and punched its record out.

**Fix.** A start reads the disk itself, and destroys nothing that it doesn't understand: it [sets it aside](../doubts.md), and searches it again until `--delete-after` has passed.
So do the salvage, and the audit of a segment that begins with zeros.

**Tests.** `zeros_that_stay_in_the_cache_have_nothing_doubted_and_nothing_set_aside`, `nor_if_they_meet_a_start_or_outlast_one`, `nor_if_they_end_between_two_starts`, `nor_if_they_meet_the_rebuilding_of_an_index_or_a_salvage`.
The tests of power cuts now end the wait before they look for what is left, and check that nothing has come back.

**Cost.** A field in the checkpoint. A torn write keeps its space for `--delete-after`, and on a hard disk so may a segment of 32 MB and an unfinished compaction. On flash, freeing a torn header reads all entries once.
A previous holder with anything set aside isn't released from a stripe that seems lost.
