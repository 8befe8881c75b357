# tally-1: a scoped token's `put --to` takes effect again, over a later master

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** A scoped token saves a draft of 64 KiB to 24 MB, whose bytes its folder already has under another name. The answer is lost. Before the retry, an editor saves the master and deletes that other name.
The retry writes the draft over the master, and the command exits with 0. If the editor deletes both names, the file comes back. `undelete` restores the master within the grace.

**The promise.** Promise 20, and s3.md: "The `shardtide` commands … mark their retries, so each call takes effect once."

**Cause.** The first try only names the cluster's copy. By the retry that blob has left the token's scope, so `name_blob` (`gateway/src/object_uploads.rs`) returns `for_blob`'s 403 before `earlier_or` can find the first try.
`refer_to` (`shardtide/src/transfer/upload.rs`) takes a 403 to mean that the bytes have to be sent. It sends them as another call, with a new ID and a new first stamp.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md), and the ledger knows a retry whichever way it names the blob. So the one that sends the bytes gets the first answer.

**Test.** `test_a_retry_that_has_to_send_the_bytes_takes_effect_once` in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [a-scoped-puts-retry-takes-effect-again-over-a-later-master.py](../../tests/regression/retries/a-scoped-puts-retry-takes-effect-again-over-a-later-master.py).
