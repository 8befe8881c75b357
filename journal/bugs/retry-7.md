# retry-7: a key's only writer got 503s after its gateway left a coordinator

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `leaving_a_coordinator_that_has_lost_the_ledger_is_no_pause`.
