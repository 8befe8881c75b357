# warden-5: a standby that has heard of a lost timeline never follows the next primary

Outage. **Open.** **Found by** an independent test of the first fix of [warden-2](warden-2.md). The script passes without that fix.

**How it shows.** The primary is stopped, and its standby takes over. That loses power when the third server has fetched its timeline's history, but none of its WAL. The old primary comes back, and leads with a later number. The third server never follows it, so uploads get 503 with two machines up.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two will do.

**Cause.** A running PostgreSQL changes its target only to a timeline that descends from the last target. Patroni sees a server that has replayed nothing beyond the fork, so it neither rewinds nor restarts it.

**Fix.** None yet.

**Test.** `scripts/repros warden-5`.
