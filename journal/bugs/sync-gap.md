# sync-gap: nobody leads if the primary is lost while its synchronous standby changes (open)

**Found by** a run of [failover-8](failover-8.md)'s script on a busy machine, and in the trials of [lead-1](lead-1.md)'s fix.

**How it shows.** The synchronous standby's PostgreSQL crashes, and the primary's machine is lost a second later. No standby is promoted, so the ledger stays down until the primary returns, or an operator forces a failover to the server that is furthest ahead.

**Cause.** Patroni takes the old standby out of etcd's `/sync` about 2 s before it names the new one, and only a server that `/sync` names may lead.

**No fix has been tried.** If both standbys answer, the furthest has every commit, unless it has [lost WAL](short-wal.md).

**Test.** `test_known_bug_the_furthest_standby_leads_though_sync_names_none`, in `who_may_lead.py`, is expected to fail.
