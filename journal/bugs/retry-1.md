# retry-1: a body that was read late made its request pass for new

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `nor_with_a_body_that_it_reads_long_after_it_has_woken`.
