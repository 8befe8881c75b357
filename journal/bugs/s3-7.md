# s3-7: `If-Range` with a date mixed two values of one second

**Found by** an independent test of S3.

**How it showed.** A reader resumed with the first value's `Last-Modified`, and got 206 with the second's bytes.

**Cause.** HTTP's dates are whole seconds.

**Fix.** A date that two values have shared satisfies no condition ([outside-4](outside-4.md)). Adding a second for each write would run a busy key into the future, where a sync skips newer files.

**Test.** `test_an_upload_is_dated_by_its_beginning_but_never_before_the_keys_last_value`.

**Cost.** Such an object never gets 304 for its own date, and `If-Unmodified-Since` with it is 412. Its ETag works as before.
