# sites-8: in a suspended bucket, each overwrite restarts an old version's days

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A draft under a key that was saved daily never expired.

**Cause.** Dropping the null version made the draft current for a moment.

**Fix.** Nothing is uncovered when a newer version is about to be stored.

**Test.** `an_overwrite_in_a_suspended_bucket_leaves_an_old_versions_days_alone`.

**Cost.** None.
