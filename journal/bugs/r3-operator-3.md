# r3-operator-3: a switchover kept a primary whose disk hung in its role

Outage. **Found by** an independent test.

**How it showed.** The primary's syncs hung as `patronictl switchover` began. Both standbys accused it, and neither took over.

**Cause.** No takeover was tried while a request stood. The primary's checkpoint hung, and its Patroni renewed the lease all the while.

**Fix.** A request that is due delays a takeover by 3 s, and no more. The successor's Patroni then erases it.

**Tests.** `test_a_request_of_the_operator_delays_a_takeover_and_no_more` in [`ledger_repairs.py`](../../crates/shardtide/tests/cluster/ledger_repairs.py).

**Cost.** A primary that takes over 6 s to stop in a switchover is deposed, and may need a rewind.
