# tokens-4: refused puts of an `add` token stop an `undelete`

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** With one busy key among 600, the command exited with 75, and few came back.

**Cause.** One overtaken key refused its whole batch, and the command stopped there.

**Fix.** The gateway tries each half of such a batch by itself, and answers `changed` for a key that is still overtaken.

**Test.** `test_a_key_whose_edit_overtakes_the_request_holds_up_no_other`.

**Cost.** Up to 14 more transactions for a batch with one busy key.
