# record-4: a put that got `NoSuchBucket` replaced a later master

**Found by** an independent test of recorded histories against the promises.

**How it showed.** boto3's first try was held up, and its retry found no bucket. The bucket was made and a master saved, which the first try then replaced.

**Cause.** The gateway refused the retry by itself, so the ledger had no note of the call.

**Fix.** A gateway has the ledger [note](../order-of-edits.md#answers-that-change-nothing) each refusal of a put or a completion that rests on the catalog, by the call's ID, the key and the size. The body stays unread. A part's copy that finds no source is noted too, though only for tries that are over 2 s late. It holds once the cluster has version 12.

**Test.** `test_a_put_that_found_no_bucket_replaces_no_later_master`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros record-4`.

**Cost.** One more transaction for each such refusal, and so for each poll of a lock file.
