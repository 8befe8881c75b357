# detour-2: a slow clock locked a client out of what others had written

**Found by** an independent test of the fix of [clients-1](clients-1.md).

The page of [clients-1](clients-1.md) has how it showed, its cause, its fix and the cost. It is fixed for calls with an SDK's ID and for a copy's source. Other S3 clients with slow clocks still get [such 503s](../../docs/guarantees.md#requests-that-are-held-up).

**Test.** `test_a_slow_clock_costs_no_sdks_call_and_no_copy_of_a_new_source`.
