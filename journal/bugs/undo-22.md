# undo-22: a copy's retry named a source version that it didn't copy

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** The source got a new version before boto3's retry, whose `x-amz-copy-source-version-id` named that one.

**Cause.** The header came from the retry's own lookup.

**Fix.** It is part of the answer that the ledger notes. It holds once the cluster has version 12.

**Test.** `test_a_copys_retry_names_the_version_that_was_copied`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros undo-22`.

**Cost.** Up to about 60 bytes in a copy's notes.
