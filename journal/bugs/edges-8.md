# edges-8: a batch delete is overtaken by itself

**Found by** an independent test of the clients and connectors.

**How it showed.** A batch with `Shardtide-Since` deleted a key's 101 versions, the null one last. Nobody else edited anything. It got 200, with `ServiceUnavailable` and "this try has changed nothing" for the null version, which stayed. By reading, all later keys of the batch are refused too, and a batch with no such header is once it has taken 8 s.

**The promise.** [s3.md](../../docs/s3.md#requests-that-are-held-up): a write is refused if it was delayed, and its key has been edited meanwhile.

**Cause.** `in_batches` in `crates/s3/src/write.rs` makes an edit of each 100 keys, all as of the request's time. So one that names a key again counts as overtaken by an earlier one.

**Fix.** The edit that deletes a key by name goes before the others that have that key. A list in a listing's order always allows that. The first fix regrouped the keys, and caused [r2-again-6](r2-again-6.md).

**Test.** `test_a_batch_is_not_overtaken_by_itself`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [the script](../../tests/regression/s3/a-batch-delete-is-overtaken-by-itself.py).
