# keys-5: behind nginx, `aws s3 sync` skipped a file that had changed during its upload

**Found by** an independent test of the clients.

**How it showed.** nginx buffers a request by default. A file that changed meanwhile was older than its object, and no later sync sent it.

**Cause.** An object was dated by the middle one of three clocks, and both servers had first seen the request at its end.

**Fix.** It is dated by the signature, unless both servers' times are earlier.

**Test.** `test_a_put_that_a_proxy_has_buffered_is_dated_by_its_signature`.

**Cost.** A slow clock dates its objects up to 15 minutes early, though never before their keys' last values. A sync may then send a file twice.
