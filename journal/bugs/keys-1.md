# keys-1: a new call with an earlier one's invocation ID got 200, and was not carried out

**Found by** an independent test of the clients.

**How it showed.** A worker that had used AWS's SDK for C++ forked for each job, so every job sent the same IDs. The second job's copy, delete or put succeeded, and changed nothing. That came of the fix of [clients-1](clients-1.md).

**Cause.** Any request with a noted ID, token, key and bytes got the noted outcome. S3 gives the header no meaning, so nothing makes SDKs keep it unique.

**Fix.** A try with a higher number, that was signed no earlier, is given the earlier outcome. One with the same number, that was signed later, is a new call. Any other is given the outcome only if nothing has been edited since,
so that it is true either way, and otherwise gets 503. If it is a first try that may be a new call's or a proxy's copy of the old one's, [so do its retries](gate-2.md).

**What no server can tell** is a new call whose first try never reached the ledger, or in a batch delete that hundred of its keys. Its second is then byte for byte a retry of the old call, whose answer may have been lost, and gets that outcome. It takes a reused ID, the same key and bytes within the hour, and a fault. `test_known_bug_so_is_one_whose_first_try_was_lost` is expected to fail.

**A design that is not kept.** [This patch](../patches/keys-1-refusal.patch) gives a newly signed retry its call's outcome only while the key is as that call left it. By its own rule every call of boto3 or the AWS CLI then fails whose answer was lost while another wrote the key. Today none does, in three such calls of each of five clients. It applies to 131b4b15, and has not been run. [count_refusals.py](../../crates/shardtide/tests/s3/count_refusals.py) is there to judge it.

**Test.** `test_a_new_call_with_an_old_id_is_carried_out`. `test_the_tries_of_one_call_take_effect_once_in_any_order` now signs a call's tries in one second, expects 503 for an earlier try, and has a third order. The script [waits a second](../patches/keys-1.patch) between its jobs, to avoid the cost below.

**Cost.** A new call fails with 503 if it has the ID, the key and the bytes of one from the same second, and the key was edited in between. A field in `Attempt`.

**A second look,** by reading, found two narrower refusals, and neither was built:

- **Only for the `User-Agent` of the SDK for C++.** Its programs that never fork would get a 503 that they don't get today, whenever an answer is lost while another client writes the key.
- **Only for a token that has been seen to reuse an ID.** That costs others no refusal, but takes a note for every call by its ID alone, on the path of every write. And it misses the first reuse, which is the case that the test shows.

**Both were then built, for an ID and not a token.** A newly signed retry gets 503, and not its call's outcome, if the key has changed and its ID is in doubt. It is in doubt once a second call has been seen to have it, or if the retry names the SDK for C++. Others keep their outcome, since a job that is told 503 is run again, and replaces the master.
The test is `test_one_whose_first_try_was_lost_is_not_confirmed_unmade_if_ids_are_known_to_repeat`. The SDK for C++ itself was not run, and nor was the wider patch. An ID's first reuse under another `User-Agent` is left.
