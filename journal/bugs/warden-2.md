# warden-2: two servers give their timelines the same number, and one never follows the other

Outage. **Open.** **Found by** an independent test of who may lead the ledger.

**How it shows.** The primary is stopped, and its standby takes over. That loses power before the third server has heard of its timeline. The old primary comes back, and leads. The lost machine then comes back with a sound disk, but never streams, even after another failover. Its log repeats "record with incorrect prev-link" or "invalid resource manager ID". Uploads get 503 as soon as one more ledger machine is stopped.

`status` warns of a standby that doesn't stream, and says to start it again. `patronictl list` shows it as running, on the primary's timeline.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two will do.

**Cause.** PostgreSQL takes the first number for which it has no history file, so both promotions take the same. Patroni rewinds no server whose timeline has the primary's number. The standby then reads the primary's WAL from the end of its own, which is inside a record.

**Fix.** None yet.

**Test.** `scripts/repros warden-2`.
