# warden-2: two servers give their timelines the same number, and one never follows the other

Outage. **Found by** an independent test of who may lead the ledger.

**How it showed.** The primary is stopped, and its standby takes over. That loses power before the third server has heard of its timeline. The old primary comes back, and leads. The lost machine then comes back with a sound disk, but never streams, even after another failover. Its log repeats "record with incorrect prev-link" or "invalid resource manager ID". Uploads get 503 as soon as one more ledger machine is stopped.

`status` warns of a standby that doesn't stream, and says to start it again. `patronictl list` shows it as running, on the primary's timeline.

**The promise.** [ledger.md](../../docs/ledger.md#ledger-machines): any two will do.

**Cause.** PostgreSQL takes the first number for which it has no history file, so both promotions take the same. Patroni rewinds no server whose timeline has the primary's number. The standby then reads the primary's WAL from the end of its own, which is inside a record.

**Fix.** A server claims its timeline's number in etcd before it is promoted. For each lower number that it hasn't heard of, it writes a history file with only a comment, so that PostgreSQL passes over it. If it crashes just then, those files are removed before it starts.

**What failed.** That alone left the lost machine unable to start in two of two runs, if the old primary had had WAL that it hadn't sent: "requested timeline 4 does not contain minimum recovery point". It had no checkpoint on its own timeline, and PostgreSQL 15's `pg_rewind` goes by that of the last checkpoint. Such a server is now copied anew.

**Not chosen:** comparing history files. After a clean stop both fork at the same place, so they are the same.

**Tests.** `test_no_promotion_takes_the_number_of_a_timeline_that_it_has_not_heard_of` and the next two, in [who_may_lead.py](../../crates/shardtide/tests/cluster/who_may_lead.py), and `scripts/repros warden-2`.

**Cost.** A read and a write of etcd in each promotion, and a whole copy for a server that was lost in its first seconds as the primary. A machine that still runs 0.2.0's Patroni claims no number.
