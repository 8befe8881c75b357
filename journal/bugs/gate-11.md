# gate-11: a put that `rclone crypt` had retried replaced a later master

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** Each of its tries is encrypted anew. That came of [detour-3](detour-3.md)'s fix.

**Cause.** A try was known by its bytes.

**Fix.** It is known by its size ([and at first its metadata](tries-5.md)). A late one is refused if the key has been edited since its like, or if its bytes are others.

**Test.** `test_a_try_does_not_follow_a_retry_that_was_encrypted_anew`. `test_of_two_clocks_with_one_token_the_slower_is_refused_only_until_it_has_caught_up` asserts the cost.

**Cost.** If machines share a token, the slower gets 503 for a put of the same key and size as another's, until its clock has reached that. So does a put that such a one has overtaken.
