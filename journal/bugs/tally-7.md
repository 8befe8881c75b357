# tally-7: a suspended `put --to` of a large file takes effect again

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** A laptop is closed just as `put --to` has saved a draft of over 24 MB, so the answer is lost. An editor deletes the draft, or copies the master over it, as `aws s3 mv` does for a small one.
Over an hour later the command wakes, saves the draft again, and exits with 0. After a rebuild it undoes the deletion however soon it wakes. A master that was uploaded is safe, since it began later.

**The promise.** Promise 20, and s3.md, of a retry that comes so late: "A `shardtide` command fails then." This is what the fix of [audit-2](audit-2.md) has left.

**Cause.** The completion's retry has its first stamp, but the gateway finds the upload gone before any edit is judged by that. `earlier_or` (`gateway/src/object_uploads.rs`) has no note of the first try, and passes the refusal on.
`parts::upload` (`shardtide/src/transfer/parts.rs`) takes it that the upload has expired, and names the blob in a new call, with a new first stamp.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md). So the new one is refused too, and the command exits with 1. That page has the cost.

**Test.** [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py), and [a-suspended-put-of-a-large-file-takes-effect-again.py](../../tests/regression/retries/a-suspended-put-of-a-large-file-takes-effect-again.py).
