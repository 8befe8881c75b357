# r3-operator-1: a primary whose disk hung kept its role, if a standby had been slow just before

Outage. **Found by** an independent test.

**How it showed.** The third server's syncs took 0.6 s for five seconds, in the last of which the primary's hung. No upload worked from then on.

**Cause.** A standby took its own lag from the last probe that had ended, which never changed while the next hung. And with a lag of 0.4 s or more it never accused, however slow the primary was.

**Fix.** That lag counts only while the probe is under 3 s old. A primary is late whenever it is four times as slow as the standby, with no cap.

**Tests.** `test_an_old_lag_does_not_excuse_a_primary_that_hangs` in [`ledger_repairs.py`](../../crates/shardtide/tests/cluster/ledger_repairs.py). An older test asserted the cap, and now asserts the factor.

**Cost.** A slow standby may now depose a primary that is far slower.
