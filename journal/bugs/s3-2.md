# s3-2: a copy took another object if a space in its source was sent as `+`

**Found by** an independent test of S3.

**Seen.** Go's CDK copied `final+cut.mov` for `final cut.mov`.

**Cause.** `s3s` decodes only percent escapes.

**Fix.** The header is parsed here, with `+` as a space, as S3 does.

**Test.** `test_a_plus_in_a_copys_source_is_a_space`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** A real plus must be sent as `%2B`, as the SDKs do.
