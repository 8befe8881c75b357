# remnant-1: a few blocks of a flash node's log stayed set aside

**Seen.** The store's test `nor_if_they_meet_a_start_or_outlast_one` failed in 7 of 80 runs on 58b70c4d, and 7 of 100 on b7cba580. One `Remnant::Blocks` of 20 KB outlasted six last chances. No sliver was lost.

**Cause.** Blocks of a kept segment are freed only once every entry has been read, since one may point into them. In the failing runs one held sliver's header was a hole in its slice file, and so could never be read.
Only compaction makes those, after a removal, so presumably a start under the lie had missed that removal. It is not known why runs differ; the store's salt is random.

**Fix.** A header that doesn't parse, and has a hole within the file's length, no longer holds the freeing up. The file system says where holes are, so no lying read is believed. Zeros, errors and a short file still hold it up.

**Tests.** `an_unreadable_entry_keeps_the_log_set_aside_but_a_punched_one_does_not` fails without the fix. With it the older test passed 200 runs of 200.

**Cost.** None.
