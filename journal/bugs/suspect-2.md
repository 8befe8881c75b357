# suspect-2: an SDK's retry of an older upload replaced a master

**Found by** an independent test.

**How it showed.** `aws s3 cp` of a draft stalled, and a master was saved. The line broke, and the CLI's retry replaced the master. No later `sync` mended the key.

**Cause.** The first try never reached its commit, so the ledger knew nothing of it, and the retry was the newest upload.

**Fix.** A put or a copy with an ID begins with `StartTry`, which [notes its call's beginning](../../crates/coordinator/src/first_tries.rs). A retry at any gateway takes that over, as a command's takes over `Shardtide-Began`. It needs cluster version 14.

**Tests.** `only_a_later_try_takes_over_its_calls_beginning` and `test_the_retry_of_a_copy`. [The model clients](../one-place-for-each-write.md#the-generated-test) find it in 0.3.0.

**Cost.** An SDK's put reads two more notes and writes one, in the transaction that it had. Its copy takes one more transaction.

**Left.** A first try that never reaches a gateway leaves no trace, as behind a proxy that buffers bodies. Nor does one that has no ID. A deletion's retry after a 503 counts from its own arrival.
