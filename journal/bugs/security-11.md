# security-11: stored pages ran scripts

**How it showed.** An object of type `text/html` ran its scripts in Chromium, with the S3 port as their origin.

**Cause.** Objects were served with their stored type, and no policy.

**Fix.** Every object, whatever its type, has `Content-Security-Policy: sandbox allow-same-origin allow-downloads` and `X-Content-Type-Options: nosniff`.

**Test.** `test_a_stored_page_is_served_in_a_sandbox` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** A stored web site runs no scripts. In Chromium a video's link still opens in a tab, but waits for the play button.

**An independent check** looked for an answer with an object's bytes and no policy, as with a range or `response-content-type`, and found none by reading.
