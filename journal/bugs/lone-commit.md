# lone-commit: a new primary confirms commits alone while its checkpointer is held up

Lost, if that server is lost next. **Found by** a review of the fix of [sync-gap](sync-gap.md), from the check that Patroni makes of a first standby.

**How it showed.** The synchronous standby's checkpointer was paused, as a slow sync would hold it, and the primary was lost. With no standby streaming, an upload got 200. `/sync` named the old primary meanwhile, which could have taken the lead back without that upload.

**The promise.** 21: a failover loses no certificate. Also [ledger.md](../../docs/ledger.md#failover): replication stays synchronous when no standby is up.

**Cause.** Patroni leaves `synchronous_standby_names` empty on a standby, and sets it just before the promotion. PostgreSQL's commits don't go by the setting, but by a flag that the checkpointer sets when it next reads its settings. The coordinator's own check reads the setting, so it saw nothing wrong.

**Fix.** A standby's settings always have Patroni's placeholder, which means nothing until a promotion. So the flag is set from the server's start.

**Tests.** `test_a_standby_is_set_to_wait_before_it_is_promoted` in [who_may_lead.py](../../crates/shardtide/tests/cluster/who_may_lead.py). `scripts/repros lone-commit` showed the bug on real servers before the fix.

**Cost.** None known. With your own Patroni, it is as before.
