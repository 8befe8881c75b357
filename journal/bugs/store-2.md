# store-2: a node with a file missing or cut short reported itself whole

**How it showed.** A stopped node lost a `log-N`, or had its slice files cut short, and came back with the full margin. After three epochs of that a
blob was lost. A file that was deleted under a running node (E2) was missed only at the next scrub.

**Cause.** A start checked only that slice files' names existed. Nothing recorded which segments must exist, and no length was compared.

**Fix.** A checkpoint lists the kept segments with their lengths. Every file's size is compared with what it should be at the start, 2,048 of them at
each spot check, a file before anything is added to it, and one that gives a short read. If one is short, an [audit](../../crates/store/src/audit.rs) goes through the entries
that may point into it, asks the file system where there is data, and forgets the slivers that have none. At a start that is done before the node serves.
An emptied segment is deleted only once a checkpoint no longer lists it, so a crash causes no needless audit.

**Tests.** `missing_files.rs`, which deletes and cuts each file in turn, on both kinds of disk.

**Cost.** The checkpoint has a new field, which adds 330 KB to each of its files for 20 TB of flash. Older directories open as they are, and on flash are audited once,
mostly after the start. Each commit, and each file that is appended to, takes one more `stat`.

A start, with as many files as 20 TB has but slivers of ten bytes. Single runs on a busy machine, on ext4 on a loop device unless it says otherwise:

| | 6b9345b | now |
| --- | --- | --- |
| 20,000 slice files of a hard disk, cold | 0.19 to 0.25 s, 315 requests to the device | 0.33 to 0.42 s, 386 requests |
| 20,000 segments and 20,000 slice files of flash, on tmpfs | 0.20 s | 0.42 to 0.45 s |
| the same with a segment missing, cold: 2.6 million entries are read | not noticed | 12 s |
| a spot check | 1 to 7 ms | 10 to 21 ms |

By arithmetic, a hard disk of 20 TB reads 20,000 inodes more: from 0.6 s for those 70 requests, to 5 s if every 32 inodes take a seek, on top of the 9 s that it took. One with 170,000 files
takes up to 43 s more. No sliver is read. On 20 TB of flash a missing segment has 100 GB of entries read before the start: about a minute of the disk, and at the rate
above, which is mostly that of opening tiny files, at most an hour. A running node goes on claiming a deleted file's slivers until its spot checks come to
it, which is within 200 s for 40,000 files, and its audit has passed them.

**An independent check** tried files that are moved aside, replaced by an older copy, zeroed, or made all holes, and found two more ways to vouch for nothing.

- A file that was moved or replaced while it was open was still read and written by its descriptor. Puts were acknowledged that a restart didn't find, and the audit
  saw nothing missing. Now the name must still lead to the open file (`nothing_is_written_to_a_file_that_an_older_copy_has_replaced`). That is one more `stat` for each
  commit and each direct read.
- A zeroed file kept its length, and passed. Now a start and each spot check also [probe](../../crates/store/src/blank.rs) some files with one read each: 256 and 16 on a hard disk,
  which by arithmetic is up to 3 s of a start and 2% of the disk's time, and 8,192 and 512 on flash. So 20,000 files of a hard disk are gone round in 3.5 hours, and 40,000 of flash in 13 minutes.
  A slice file whose trailer is zeroed is read whole, while writes wait.

**What remains** is [store-11](store-11.md).

A second check found that a blank segment was cut without asking again whether the whole disk gives zeros. [Every read now asks](zeros.md).
