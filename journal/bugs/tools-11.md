# tools-11: one call of AWS's SDK for Go, version 1, takes effect twice

**Found by** an independent test of the clients and connectors. **Open.**

**How it shows.** The answer to a delete is lost, another editor saves a master, and the SDK's retry deletes that.

**Why no server can fix it.** That SDK sends no ID, so its retry is byte for byte a new call, which must be carried out. S3 does the same. It is a later try that takes effect, within the call, and no earlier one after it.

**What was wrong** is that the documents said "AWS's SDKs". They now say which have been seen to send an ID.

**The remedy.** The master is now a [hidden version](../undo.md), which `shardtide undelete` brings back within the grace period: `test_it_is_the_remedy_for_a_retry_that_has_no_id`.

**Test.** `a_retry_with_no_id_does_not_take_effect_again`, which is expected to fail.

**A refusal has been run:** [repeats-refused.patch](../patches/repeats-refused.patch), which applies to 0b4206cd, with `TRIAL=tools-11`. It refuses an unmarked request for a minute after a like one, if another client has edited the key in between.
With right clocks and no fault, `count_refusals.py right-hand_over` then failed on all six keys: an editor could not put a file again that another had deleted. `right-lost_answer` had not ended after 190 s. It is not kept.
