# public-15: behind nginx, every retry of s5cmd got 403

**Found by** reading what users of other stores report.

**How it showed.** An upload of over 2 MB got one 503, then `SignatureDoesNotMatch` with no message, and s5cmd gave up.

**Cause.** Version 1 of AWS's SDK for Go adds `Expect: 100-continue` after it has signed the first try, so its retries sign that header. nginx answers it, and doesn't pass it on.

**Fix.** Five headers are about one connection only, so proxies consume or rewrite them: `Expect`, `Connection`, `Accept-Encoding`, `Transfer-Encoding` and a `Content-Length` of 0. Each has at most three usual values. If one is signed, the gateway tries those, and puts back the ones with which the signature holds ([`hop_headers.rs`](../../crates/s3/src/hop_headers.rs)).
The signature is still the client's own, so signed chunks go on from it. A header that says how the body has in fact arrived is never replaced, and a length of 0 is put back only if there is no body.

**The option that lost.** Always putting `100-continue` back, as MinIO does, is shorter. But it knows one spelling of one header, and can't mend one that was rewritten.

**Test.** `test_signed_headers_that_a_proxy_consumes_are_put_back`.

**Cost.** Anybody who knows an access key can have a head hashed up to 144 times, for 6 before. A sound request that has come directly is hashed at most twice more.

**Left.** A proxy that changes `Host` or the path. The 403 now says so.
