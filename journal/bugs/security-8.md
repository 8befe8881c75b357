# security-8: links lasted a century

**How it showed.** Presigned URLs of both versions worked for 100 years.

**Cause.** Nothing limited their expiry.

**Fix.** `X-Amz-Expires` is at most 7 days, and `Expires` at most 7 days and 15 minutes from now. A version 2 URL doesn't say when it was made, so one for
longer is refused until its last week.

**Test.** `test_a_link_lasts_at_most_a_week` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** Links that were made for longer stop working.

**An independent check** tried links of exactly 7 days, of 8, and with a second expiry, and found nothing. The longest links of the AWS CLI and of rclone work.
