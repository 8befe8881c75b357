# clients-8: a link that signed its body's SHA-256 took any other bytes

**Found by** an independent test of the clients.

**Seen.** 200, in both versions. So it was for a completion with a wrong `Content-MD5`.

**Cause.** `s3s` checks only the header, and only in version 4.

**Fix.** A version 4 link's hash becomes that header. A version 2 link with one is `NotImplemented`. A completion is checked against its `Content-MD5`.

**Test.** `test_a_hash_that_a_link_signs_is_checked_or_refused` and `test_a_completion_is_checked_against_its_md5_and_can_be_read_whatever_its_key`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** Such version 2 links stop working.
