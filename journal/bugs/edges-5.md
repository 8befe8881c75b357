# edges-5: `stat` names a key that has other bytes

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** A noncurrent version's blob was shown with its bare key, as by `fsck`.

**Cause.** Both tables of names gave only the key.

**Fix.** A noncurrent version is shown with `?versionId=`.

**Test.** `test_a_blobs_names_tell_a_noncurrent_version_from_its_key`.

**Cost.** None.
