# front-5: a suspended `put --to` of a large file undoes a later deletion, or later tags

**Found by** an independent test of the fix of [audit-2](audit-2.md).

**How it shows.** A file of over 24 MB is saved, and the completion's answer is lost. An editor deletes the object, or tags it. Two hours later, or after a rebuild, the command makes it again, with no tags, and exits with 0. Only other bytes keep it out.

**Promise.** 20, and [s3.md](../../docs/s3.md#requests-that-are-held-up): "A `shardtide` command fails then."

**Cause.** The retry has the first stamp, but the gateway answers that the upload is gone. `parts::upload` (`shardtide/src/transfer/parts.rs`) takes that for another run's work, and names the blob by `refer_to`. That is a new call, with a new ID and a fresh stamp.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md). So the new one is refused too, and the command exits with 1. That page has the cost.

**Test.** [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py), and [the script](../../tests/regression/retries/a-suspended-large-put-undoes-a-later-deletion.py).
