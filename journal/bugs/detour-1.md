# detour-1: a long upload lowered the date by which late requests are judged

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `test_nor_after_an_upload_that_was_signed_before_it_and_has_ended_since`.
