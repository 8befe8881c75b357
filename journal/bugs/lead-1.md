# lead-1: a deposed primary acknowledges commits that it never got

Lost. **Found by** an independent test of [who may lead](../who-may-lead.md).

**How it shows.** One ledger machine is off. The primary's PostgreSQL crashes with about 750 kB of WAL that it hasn't sent, and its standby takes over. An upload gets 200 before the old primary is rewound, so only the successor has it. If the successor is lost then, nobody takes the lead, though the other two machines are up with their disks. After `patronictl failover` to the third, no server has the upload, and reads get 503 with "the ledger is older than what the nodes have seen". A rebuild wasn't tried.

It is a race with the rewind. It showed in 3 of 8 runs, on a busy machine. The control passes. With only 35 kB unsent, no upload was confirmed early.

**The promise.** 21: a failover loses no certificate. Also [ledger.md](../../docs/ledger.md#failover): replication stays synchronous when no standby is up.

**Cause,** by the logs, but for step 3, which is inferred.

1. The successor names the old primary in `synchronous_standby_names` and in `/sync`.
2. The old primary starts as a standby before it is rewound, and asks for its own timeline from the start of a file of WAL. That is before the fork, so the successor accepts, and logs "is now a synchronous standby" for a `START_REPLICATION` on the old timeline.
3. It reports the end of its own WAL as flushed. That is beyond the fork, so the successor's commits up to there wait for nobody.

**A second effect.** The old primary has fetched the new timeline's history by then. If its rewind doesn't happen, it can't start again: "requested timeline 3 does not contain minimum recovery point". If the successor returns with its disk, nothing is lost, but it waits the whole 60 s of `WAIT_FOR_STARTING` for that server.

**A fix to try.** Give a server no `primary_conninfo` until it is known to need no rewind.

**Test.** [The script](../../tests/regression/deploying/a-deposed-primary-acknowledges-commits-that-it-never-got.py). An `ANALYZE` that waits for no standby stands for autovacuum.
