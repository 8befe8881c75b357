# gateway-14: `x-amz-meta-a: =?=` panicked

**How it showed.** The connection was dropped with no answer.

**Cause.** `s3s` takes those three characters for both ends of an RFC 2047 word, and slices from 2 to 1.

**Fix.** Such a value is `InvalidArgument`. Any other panic under `s3s` is answered as `InternalError`.

**Test.** `test_metadata_that_only_looks_encoded` in [test_heads.py](../../crates/shardtide/tests/s3/test_heads.py).

**Cost.** Nothing.

**An independent check** tried other malformed encoded words, alone and among sound ones, and found that each is refused with no panic.
