# warden-5: a standby that has heard of a lost timeline never follows the next primary

Outage. **Found by** an independent test of the first fix of [warden-2](warden-2.md). The script passes without that fix.

**How it showed.** The primary is stopped, and its standby takes over. That loses power when the third server has fetched its timeline's history, but none of its WAL. The old primary comes back, and leads with a later number. The third server never follows it, so uploads get 503 with two machines up.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two will do.

**Cause.** A running PostgreSQL changes its target only to a timeline that descends from the last target. Patroni sees a server that has replayed nothing beyond the fork, so it neither rewinds nor restarts it.

**Fix.** A standby that doesn't stream is restarted once, if it has the history of a later timeline than its own from which the primary's doesn't descend. It then aims for the primary's.

**Tests.** `test_a_standby_that_has_heard_of_a_lost_timeline_is_restarted_once`, and `scripts/repros warden-5`.

**Cost.** That restart, for which commits may wait.
