# retry-6: a late advance began a second change

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `nor_does_it_begin_a_change_that_was_asked_for_with_no_epoch`.
