# edges-4: a new scoped token undeletes an earlier owner's bucket

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A token whose scope was a deleted bucket's name listed its hidden versions, restored them and read them.

**Cause.** The last deleted bucket passed for the present one.

**Fix.** A bucket's deletion records its place among the events, and a scoped token that was made after that doesn't reach it.

**Test.** `test_a_scope_that_is_given_after_a_buckets_deletion_is_not_for_that_bucket`.

**Cost.** One more read in a bucket's deletion.
