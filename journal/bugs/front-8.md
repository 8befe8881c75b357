# front-8: a scoped token's retried `put --to` replaces a later master

**Found by** an independent test of the order of edits.

**How it shows.** A key has the draft's bytes already, as after an upload through S3, so the command only sets the date. The answer is lost, and an editor saves the master. The command then writes the draft over it, and exits with 0. It undoes a deletion likewise. Unlike [front-4](front-4.md) it takes no rebuild and no long wait, only a token with a scope.

**Promise.** 20, and [s3.md](../../docs/s3.md#requests-that-are-held-up): the commands "mark their retries, so each call takes effect once".

**Cause.** `name_blob` (`gateway/src/object_uploads.rs`) asks `for_blob` before the ledger sees the call's ID. The draft has left the scope by then, so the retry gets 403, and not the first answer. `refer_to` takes that for a missing blob, and sends the bytes as a new call. That is overtaken, so `OpenDestination::save` starts again with a fresh stamp.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md), and the ledger knows a retry whichever way it names the blob. So the one that sends the bytes gets the first answer.

**Test.** `test_a_retry_that_has_to_send_the_bytes_takes_effect_once` in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [the script](../../tests/regression/retries/a-scoped-tokens-retried-put-replaces-a-later-master.py).
