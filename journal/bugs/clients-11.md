# clients-11: an upload with `Transfer-Encoding: gzip, chunked` was certified as the compressed bytes

**Found by** an independent test of the clients.

**Seen.** 201, for 111 of 22,000 bytes.

**Cause.** hyper undoes only the last coding.

**Fix.** Any other is 501, on both ports. The HTTP API had passed over more, and now refuses it ([`conditions.rs`](../../crates/gateway/src/conditions.rs)): a write's `Content-Encoding`, digests and conditions, and parameters on an upload or a hold.
A read obeys `If-Match`, `If-None-Match` and `If-Range`.

**Test.** `test_the_http_api_obeys_or_refuses_too`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** A client that sent such headers, to no effect, is now refused.
