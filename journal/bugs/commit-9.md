# commit-9: a held-up delete removed what a later `put` had called saved

**Found by** an independent test of how edits are ordered and confirmed.

**How it showed.** A delete got 503. `put --to` found the file in place and exited with 0, and then the delete took effect.

**Cause.** The command made no edit, so the ledger had no note of it. Nor had it of a 412 for `If-None-Match: *`.

**Fix.** `put --to` confirms a file that it skips, in a transaction that checks its bytes and notes its name and version. A 412 leaves a [weaker note](../order-of-edits.md#answers-that-change-nothing), so that polling starves nobody. It holds once the cluster has version 12.

**Test.** `test_a_held_up_delete_spares_a_file_that_was_skipped`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros commit-9`.

**Cost.** One more request, with an edit in it, for each file that is skipped.
