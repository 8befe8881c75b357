# detour-2: a slow clock locked a client out of what others had written

**Found by** an independent test of the fix of [clients-1](clients-1.md).

**Seen.** An S3 client whose clock was over 8 s slow got 503 for any key that another had written, for as long as it was slow by.

**Cause.** A request with an old signature passed no edit that was later by the two clients' clocks.

**Fix.** At first that rule spared calls with an SDK's ID, and a copy's source. Now it has gone: see [detour-3](detour-3.md).

**Tests.** `test_a_slow_clock_with_no_id_writes_what_others_have_written`, `test_a_slow_clock_costs_no_sdks_call_and_no_copy_of_a_new_source`.
