# tools-11: one call of AWS's SDK for Go, version 1, takes effect twice

**Found by** an independent test of the clients and connectors. **Open.**

**How it shows.** The answer to a delete is lost, another editor saves a master, and the SDK's retry deletes that.

**Why no server can fix it.** That SDK sends no ID, so its retry is byte for byte a new call, which must be carried out. S3 does the same. It is a later try that takes effect, within the call, and no earlier one after it.

**What was wrong** is that the documents said "AWS's SDKs". They now say which have been seen to send an ID.

**The remedy.** The master is now a [hidden version](../undo.md), which `shardtide undelete` brings back within the grace period: `test_it_is_the_remedy_for_a_retry_that_has_no_id`.

**Test.** `a_retry_with_no_id_does_not_take_effect_again`, which is expected to fail.
