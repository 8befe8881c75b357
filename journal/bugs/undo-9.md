# undo-9: a late put wiped the tags and locks that were set after its retry

**Found by** an independent test of versioning, locks and `undelete`.

**How it showed.** mc's first try came 5 s after its retry, and replaced an object that had been tagged and locked since.

**Cause.** It was excused as changing nothing, by the note of its name alone, and was then carried out.

**Fix.** The excuse covers tags, retention and hold, as in [commit-6](commit-6.md), so that try gets 503.

**Test.** The table in [every_pair.py](../../crates/shardtide/tests/s3/every_pair.py), and `scripts/repros undo-9`.

**Cost.** None beyond commit-6's.
