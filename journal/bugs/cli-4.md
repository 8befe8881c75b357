# cli-4: a browser said for ever that a revived blob was deleted

**Found by** an independent test of the command line.

**Seen.** Chromium kept the 410, even across a restart.

**Cause.** No answer had `Cache-Control`.

**Fix.** Every answer of the API is `no-store`, but a blob, which is `private, no-cache`. So are S3's errors and listings. The console goes round the cache, for what it has kept from before.

**Test.** `test_no_cache_may_answer_in_a_gateways_place`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** No shared cache keeps a blob of the HTTP API.
