# commit-6: a held-up delete passed later edits of its key

**Found by** an independent test of how edits are ordered and confirmed.

**How it showed.** A delete and a put that had got 503 each removed an object that was tagged afterwards. A removal by ID took the version with which an `add` token's later put had been confirmed.

**Cause.** Puts and deletes looked only at the note of the name, and a removal by ID at none.

**Fix.** To replace an object undoes its tags, retention and hold too. Whatever changes a version, or may be confirmed with it, notes that version, and its removal looks there. Likewise a bucket's deletion yields to a later setting, and an abort that has been held up to a later part.

**Test.** `test_a_held_up_removal_spares_the_version_that_a_later_put_was_given`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros commit-6`.

**Cost.** Four more notes are read for each key. A put that races a change of tags begins again.
