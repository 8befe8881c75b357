# users-7: some of S3's errors had no message

**Found by** a trial as a new user.

**How it showed.** `aws s3 mb s3://Show_A` printed "Unknown".

**Cause.** `s3s` gives many of its own errors only a code.

**Fix.** Every error passes [`errors.rs`](../../crates/s3/src/errors.rs), which adds a message if it has none: one for each code that `s3s` is known to leave bare, and otherwise the status's own words.

Beside it, any 500 of `s3s` was turned into `BadDigest`, since that was how it reported XML that didn't match its signature. A client doesn't retry that. Now we read every document ourselves, so such a body gets `XAmzContentSHA256Mismatch`, as an object's does, and a 500 stays one.

**Tests.** `test_every_error_has_a_message`, and `test_wrong_checksums`.
