# roll-4: a paused primary that led etcd takes the lead back, and erases commits

Lost. **Found by** an independent test of the operator's tools.

**How it shows.** The primary's machine is paused for 40 s. Its standby takes over, and confirms uploads. When the machine wakes up, the successor demotes itself, and both standbys are rewound to the old primary. All three then lack those uploads, and requests get 503 with "the ledger is older than what the nodes have seen". That is [failover-1](failover-1.md)'s outcome, on Patroni 5.0.0.

It showed in one of three plain pauses, on a busy machine. The script also has etcd's first sync after the pause take 2 s, and showed it in one run of two. Two more runs, in which the successor's Patroni stalled too, didn't show it. The control passes, which at that rate proves little.

**The promise.** 21: a failover loses no certificate. Only one machine has a fault.

**Cause,** by the logs and by reading.

1. Debian 12's etcd, 3.4.23, has [a known bug](https://github.com/etcd-io/etcd/issues/15247): a leader that was stuck revokes every lease after it has been replaced. That removes the successor's leader key. A new fleet's founder leads both etcd and PostgreSQL.
2. The old Patroni's cache still says that it has the key. Its `_update_leader`, in `dcs/etcd3.py`, creates the key if that is absent, with no look at the timeline or at `/sync`. It then overwrites `/sync` as "inconsistent".

**Fix.** The transaction that creates the leader key also checks `/sync`, which has no lease: [who may lead](../who-may-lead.md).

**Cost.** No further call. `fleet up` now runs only the packaged Patroni.

**Test.** `no_ledger_server_that_may_lack_commits_takes_the_lead`. [One script](../../tests/regression/deploying/a-deposed-primary-takes-the-lead-back-when-etcd-revokes-the-leases.py) revokes the leases itself, and delays etcd's news to the old primary. Without the fix all three servers end with no object. It was found by [another](../../tests/regression/deploying/a-paused-primary-that-led-etcd-takes-the-lead-back-and-erases-commits.py).
