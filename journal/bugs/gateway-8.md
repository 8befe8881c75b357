# gateway-8: a second completion was confirmed whatever it listed

**How it showed.** After a completion with part 1, one with parts 1 and 2 got 200, though part 2 was gone.

**Cause.** So that a retry succeeds, every refusal became a success if the name came from that upload.

**Fix.** It does so only if the listed ETags give the object's, as the listed checksums must a composite one, and the request's size, checksum and type of checksum pass
the checks of a first completion. The parts' numbers and the CRCs that make up a full-object checksum are not kept, so there the ETags speak for them.

**Test.** `test_a_second_completion_is_confirmed_only_if_it_asks_for_what_was_made` in [test_refusals.py](../../crates/shardtide/tests/s3/test_refusals.py).

**Cost.** Nothing.

**An independent check** looked for a second completion that is confirmed though it lists other bytes, and found none: other numbers or CRCs pass only with the
same ETags.
