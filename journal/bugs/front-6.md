# front-6: the retry of a plain `put` undoes a later `rm`

**Found by** an independent test of the order of edits.

**How it shows.** `shardtide put FILE` saves a blob, and the answer is lost. An admin takes it down with `rm --all`. The command's retry adds the hold again, so the blob is never deleted. The events are `hold`, `drop_hold`, `hold`. It takes no rebuild and no long wait.

**Promise.** 20, and [s3.md](../../docs/s3.md#requests-that-are-held-up): the commands "mark their retries, so each call takes effect once".

**Cause.** In `shardtide/src/transfer/upload.rs` only the calls that make an object have `Tries`. The three that make a hold have none, and each try gets a fresh stamp: `PUT /v1/blobs/ID`, `POST /v1/uploads/ID`, and `PUT /v1/blobs/ID/hold`.

**Fix.** Every edit of a command has an ID, and all the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md). The ledger takes the three ways to a hold for one call.

**Test.** `test_the_retry_of_one_with_no_name_undoes_no_rm` in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [the script](../../tests/regression/retries/the-retry-of-a-plain-put-undoes-a-later-rm.py).
