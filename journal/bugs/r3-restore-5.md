# r3-restore-5: after a catch-up a gateway refused to advance the epoch

**Found by** an independent test of 0.3.0.

**How it showed.** `POST /v1/epoch/advance` got 503 for as long as the backup had been old, at a gateway that had started since the backup.

**Cause.** `NodeClock::compared_since` was a time of the lost ledger's clock, and so lay in the new one's future.

**Fix.** A stamp of another history sets it to that stamp's time.

**Test.** `a_rebuild_that_sets_the_ledgers_clock_back_leaves_no_time_in_its_future`.
