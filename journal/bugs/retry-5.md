# retry-5: a cut before the gateway delivered a write that had been retried

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock`.
