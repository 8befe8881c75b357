# r3-operator-9: nobody led if a successor crashed before its promotion, and the third server was ahead

Outage. **Found by** an independent test.

**How it showed.** The primary's last WAL had reached only the third server. The successor was killed just after it took the key. Both sound machines then stayed standbys.

**Cause.** `/sync` named the successor as its leader, so it was taken for a primary that had lost WAL, which must not fetch any.

**Fix.** Rule 17 in [the design](../two-sound-machines.md): `/sync` says that it has yet to be promoted, so it fetches like any standby.

**Tests.** [`somebody_leads.py`](../../crates/shardtide/tests/cluster/somebody_leads.py) finds it without the rule.

**Cost.** `/sync` has one more field, which 0.3.0 ignores and erases.
