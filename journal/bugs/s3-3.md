# s3-3: a 304 announced a body that never came

**Found by** an independent test of S3.

**Seen.** Clients built on OkHttp waited for 120 s.

**Cause.** It was made as an error, whose XML gave it a length.

**Fix.** It has no body and no length, and has the object's `Cache-Control` and `Expires`.

**Test.** `test_not_modified_announces_no_body`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** None.
