# sync-gap: nobody leads if the primary is lost while its synchronous standby changes

**Found by** a run of [failover-8](failover-8.md)'s script on a busy machine, and in the trials of [lead-1](lead-1.md)'s fix.

**How it showed.** The synchronous standby's PostgreSQL crashed, and the primary's machine was lost a second later. No standby was promoted, so the ledger stayed down.

**Cause.** Patroni takes the old standby out of etcd's `/sync`, lets the new one confirm commits, and names it 2 s later. Only a server that `/sync` names may lead.

**Fix.** The primary first makes every commit wait. Once no sender of WAL can confirm one, and the new standby has all the WAL up to then, one write passes `/sync` from the old standby to the new. Only then does the new one confirm commits. So `/sync` always names a standby that has them all.

**Not chosen:** letting the furthest standby lead if both answer. A promotion fences a paused primary only if the promoted server was its only way to confirm. Here it could wake and confirm through the other.

**Tests.** `test_sync_always_names_a_standby_that_has_every_commit` and the next five, in `who_may_lead.py`. `scripts/repros sync-gap` showed the bug on real servers before the fix, and passes.

**Cost.** Commits wait up to one more of Patroni's loops when the standby changes. In one run each, on a busy machine, the script's upload took 1.2 s before and 2.4 s after.

**The first standby,** at a ledger's first start and after a forced failover, was at first still chosen in Patroni's way. Now it too is named before it confirms a commit, and until then [`/sync` notes](../unconfirmed-primary.md) the position that a successor needs. The test is `test_a_complete_standby_leads_though_sync_has_yet_to_name_one`, in `ledger_repairs.py`.
