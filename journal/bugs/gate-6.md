# gate-6: a batch delete with an old ID spared keys, and said that they were deleted

**Found by** an independent test of the fixes to the order of edits.

**How it showed.** Two calls with one ID deleted the same 150 keys, and were signed in one second.

**Cause.** Each hundred keys has a note of its own, and the retry was carried out for the first only.

**Fix.** That of [gate-2](gate-2.md): such a call's tries are all refused.

**Test.** `test_one_that_may_be_a_proxys_copy_of_a_try_is_neither_told_a_lie_nor_done_twice`.

**Cost.** None more.
