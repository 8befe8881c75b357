# commit-5: a change of metadata brought back tags that had been replaced

**Found by** an independent test of how edits are ordered and confirmed.

**How it showed.** One client copied an object onto itself while another replaced its tags. Both got 200, and about nine objects in ten had the old tags.

**Cause.** The gateway read the tags, and wrote them back on the condition of the ETag alone.

**Fix.** The ledger looks at a copy's source again as it makes the copy, and takes its tags then. If the source has been replaced, the gateway reads it again. After four such rounds it copies another key as that was a moment before, and a copy onto itself gets 503. It holds once the cluster has version 12. `put --to` had the same mistake for a new date, and now writes attributes back as of before it read them.

**Test.** `test_a_change_of_metadata_keeps_the_tags_that_are_set_meanwhile` and `test_a_new_date_keeps_the_tags_that_are_set_meanwhile`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and `scripts/repros commit-5`.

**Cost.** Four more reads in a copy's transaction. A file whose date has changed is looked up twice.
