# swapped: `fsck` passed a rotten copy that had taken a directory's place during the job

**Found by** an independent test of reports, by reading. `scripts/repros swapped` then showed it.

**How it showed.** A node had finished its scrub for a job that was waiting for others. It was restarted on a copy of its directory that had a rotten sliver, and the job exited with 0.

**Cause.** The ledger's record of a scrub named the node, and not the directory that it had read. An interrupted pass would also have gone on in the copy, and dated blobs.

**Fix.** The record has the directory's fingerprint (the device, inode and birth of the directory and of its identity file) and its high-water mark. A node that starts on another directory, or with an earlier mark, has read nothing.

**Test.** `nothing_has_been_read_of_a_copy_that_takes_a_directorys_place`, `nothing_has_been_read_of_a_copy_of_the_directory_or_of_an_older_snapshot`, `a_directory_has_one_fingerprint_and_a_copy_in_its_place_another`.

**Cost.** A field in each record. A node whose device gets another number at a reboot reads everything again for a running job.

**What no job can see** is what happens to a sliver after it has been read: rot, files that are overwritten in place, or a swap after the job has passed that blob.
