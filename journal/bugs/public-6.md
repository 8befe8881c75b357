# public-6: a slow put's lock outlasts its date

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** After a put of 20 s, the version stayed locked 20 s too long.

**Cause.** Its length was counted from the put's beginning, and ran from its commit.

**Fix.** The ledger takes both clocks at the commit.

**Test.** `test_a_slow_upload_does_not_lengthen_its_lock`.

**Cost.** None.
