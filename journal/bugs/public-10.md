# public-10: an early SDK's legal hold is `MalformedXML`

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** Its root is `ObjectLockLegalHold`.

**Cause.** `s3s` insists on one name for a root.

**Fix.** The root of a hold, a retention or lifecycle rules is renamed once the signature has been checked.

**Test.** `test_a_root_may_have_the_name_of_its_type`.

**Cost.** Those requests pass `s3s` twice.
