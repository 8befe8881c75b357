# clients-14: attributes within the limits were refused

**Found by** an independent test of the clients.

**Seen.** 100 small metadata fields got a bare 431. `Expires: 0`, and a `Content-Disposition` in UTF-8, got 400.

**Cause.** hyper takes 100 headers by default. `s3s` parses headers that are only to be stored.

**Fix.** A head may have 1,200. The others are signed, so they can't be taken out beforehand: such a request passes `s3s` twice, for its signature and then without them ([`detour.rs`](../../crates/s3/src/detour.rs)).
Version 0.17 of `s3s` would mend only `Expires`.
An independent check found no way past a signature or a role there, but that a put could have a `response-` parameter, to no effect. What is supported is now judged by the query as it was sent.

**Test.** `test_attributes_within_the_limits_are_stored` and `test_a_detour_skips_no_check`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** Such a head is parsed twice.
