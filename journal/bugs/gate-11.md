# gate-11: a put that `rclone crypt` had retried replaced a later master

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** Each of its tries is encrypted anew. That came of [detour-3](detour-3.md)'s fix.

**Cause.** A try was known by its bytes.

**Fix.** It is known by its size and metadata. A late one is refused if the key has been edited since its like, or if its bytes are others.

**Test.** `test_a_try_does_not_follow_a_retry_that_was_encrypted_anew`. In `test_a_slow_clock_with_no_id_writes_what_others_have_written`, whose clocks share a token, the two values now differ in size, and in `test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock` the slowest clock goes first. An independent check calls both less strict: they avoid the 503 below.

**Cost.** If machines share a token, the slower gets 503 for a put of the same key, size and metadata as another's, until its clock has reached that. So does a put that such a one has overtaken.
