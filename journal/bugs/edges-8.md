# edges-8: a batch delete is overtaken by itself

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** A batch with `Shardtide-Since` deleted a key's 101 versions, the null one last. Nobody else edited anything. It got 200, with `ServiceUnavailable` and "this try has changed nothing" for the null version, which stayed. By reading, all later keys of the batch are refused too, and a batch with no such header is once it has taken 8 s.

**The promise.** [s3.md](../../docs/s3.md#requests-that-are-held-up): a write is refused if it was delayed, and its key has been edited meanwhile.

**Cause.** `in_batches` in `crates/s3/src/write.rs` makes an edit of each 100 keys, all as of the request's time. So one that names a key again counts as overtaken by an earlier one.

**Suggested fix.** Have a key's deletions by name or of `null` go in the first edit that has the key, or let an edit pass those of its own request.

**Test.** [The script](../../tests/regression/s3/a-batch-delete-is-overtaken-by-itself.py).
