# public-4: a completion's `Location` was no URL

**Found by** an independent test of what users of other stores report.

**Seen.** JavaScript's `Upload` gave a URL for a small file, and `/BUCKET/KEY` for a large one. A form's answer had a path too.

**Cause.** The code that answers didn't know the request's scheme.

**Fix.** [`location.rs`](../../crates/s3/src/location.rs) makes both from the request's own host and path. The scheme is the one in `X-Forwarded-Proto` or `Forwarded`, or else the connection's.

**Test.** `test_a_location_is_the_url_that_the_client_used`, `test_a_location_is_a_url`, and for `/s3/`, `chromium_works_over_https_behind_a_proxy`.

**Cost.** A proxy that ends TLS must send one of those headers, or the URL says `http`.
