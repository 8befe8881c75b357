# undo-11: a refused completion took effect later

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** A completion got 412, the key was deleted, and its held-up first try made the object.

**Cause.** A completion's ID was not noted, and neither was a refusal by its gateway.

**Fix.** Both are, as in [record-4](record-4.md). Completions of one upload are alike whatever their size, since one that gets `InvalidPart` has none. It holds once the cluster has version 12.

**Test.** The table in [every_pair.py](../../crates/shardtide/tests/s3/every_pair.py), and `scripts/repros undo-11`.

**Cost.** A refused completion takes one more transaction.
