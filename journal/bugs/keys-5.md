# keys-5: behind nginx, `aws s3 sync` skipped a file that had changed during its upload

**Found by** an independent test of the clients.

**How it showed.** nginx buffers a request by default. A file that changed meanwhile was older than its object, and no later sync sent it.

**Cause.** An object was dated by the middle one of three clocks, and both servers had first seen the request at its end.

**Fix.** A put is dated by its signature, as far back as its size explains at 50 KB/s. At first every signature was believed ([gate-3](gate-3.md)).

**Test.** `test_a_put_is_dated_by_its_signature_only_if_a_proxy_may_have_buffered_it`.

**Cost.** A slow clock dates a put early, by 20 s for each MB at most. A sync from the bucket that ran in that time may miss it, if it has the old value's size.
