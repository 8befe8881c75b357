# gate-7: a copy whose retry was refused was carried out later

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** minio's retry got `NoSuchKey`. The first try came once the source was back, and replaced a master. That came of [detour-3](detour-3.md)'s fix.

**Cause.** Only a refusal of a try with a number reached the ledger.

**Fix.** Every refusal of a copy for its source does. A conditional put that is refused before its body still leaves no note, since nothing is known of its bytes. Its first try takes effect only if the condition has become true.

**Test.** `test_nor_does_a_copy_follow_a_retry_that_was_refused`.

**Cost.** A copy of a missing source takes a transaction.
