# lead-1: a deposed primary acknowledges commits that it never got

Lost. **Found by** an independent test of [who may lead](../who-may-lead.md).

**How it shows.** One ledger machine is off. The primary's PostgreSQL crashes with about 750 kB of WAL that it hasn't sent, and its standby takes over. An upload gets 200 before the old primary is rewound, so only the successor has it. If the successor is lost then, nobody takes the lead, though the other two machines are up with their disks. After `patronictl failover` to the third, no server has the upload, and reads get 503 with "the ledger is older than what the nodes have seen". A rebuild wasn't tried.

It is a race with the rewind. It showed in 3 of 8 runs, on a busy machine. The control passes. With only 35 kB unsent, no upload was confirmed early.

**The promise.** 21: a failover loses no certificate. Also [ledger.md](../../docs/ledger.md#failover): replication stays synchronous when no standby is up.

**Cause,** by the logs, but for step 3, which is inferred.

1. The successor names the old primary in `synchronous_standby_names` and in `/sync`.
2. The old primary starts as a standby before it is rewound, and asks for its own timeline from the start of a file of WAL. That is before the fork, so the successor accepts, and logs "is now a synchronous standby" for a `START_REPLICATION` on the old timeline.
3. It reports the end of its own WAL as flushed. That is beyond the fork, so the successor's commits up to there wait for nobody.

**Fix.** A primary names a standby in `synchronous_standby_names` only once that has replayed WAL beyond the fork, and none that it wasn't sent. Until then every commit waits. This also covers a third server that is ahead of the successor. `/sync` names the old primary all the while, so it can still take over.

**What failed.** In the first version Patroni took the rewound server out of `/sync` for the first 2 s in which it confirmed commits. The successor was lost then, nobody took the lead, and the forced failover lost the upload.

We didn't try withholding `primary_conninfo` until the check for a rewind has passed. That check can pass before a server has replayed all its WAL, and some servers need the primary's WAL before they answer at all.

**Cost.** After a change of primary, commits wait for up to one more of Patroni's loops, which take 1 s. With both versions side by side on a busy machine, the longest request in a switchover took 4.8, 5.2 and 5.8 s before, and 5.8, 4.9 and 6.1 s after. At a load average of up to 400 it took 8.7 to 10.2 s after, and wasn't measured before. No request failed.

**Runs.** The script passed 10 of 10. With the old primary's Patroni paused for 8 s before the rewind, an upload was confirmed early in 3 of 3 runs before the fix, and in none of 3 after.

**What was left** is [sync-gap](sync-gap.md) and [lead-1b](lead-1b.md), which are fixed.

**Test.** `no_ledger_server_that_may_lack_commits_takes_the_lead`, and [the script](../../tests/regression/deploying/a-deposed-primary-acknowledges-commits-that-it-never-got.py). There an `ANALYZE` that waits for no standby stands for autovacuum.
