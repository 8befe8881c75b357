# words-1b: a disk that failed every read could first pass for one that takes no writes

**Found by** the test of [words-1](words-1.md), which failed now and then.

**Seen.** `status` counted three nodes against f, and yet a blob that was only on them was called readable, for up to ten seconds.

**Cause.** The first page of edits that a node stores after its start takes a read. If that failed, the node reported only that its writes fail, and answered from its index until its next spot check.

**Fix.** If the record of edits fails, and the disk doesn't give its identity either, that counts as a failed read at once.

**Tests.** `a_page_that_fails_because_the_disk_gives_nothing_counts_as_a_failed_read`. The test of words-1 no longer waits for the second diagnosis.

**Cost.** One more read after such a failure.
