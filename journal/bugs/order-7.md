# order-7: a `CreateBucket` that changed nothing locked a slower machine's rclone out of the bucket

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** Two machines shared a token, and one was five minutes fast. rclone asks to create the bucket before it uploads, and the other's got 503.

**Cause.** It was refused as late before it could be refused as needless.

**Fix.** A signature's date is not held against the creation of a bucket that exists.

**Test.** `test_and_is_told_that_a_bucket_exists_whoever_has_asked_for_it`. `scripts/repros order-7` runs the script that first showed it.

**Cost.** A read for each `CreateBucket`.
