# r3-operator-8: nobody led if a successor crashed at once, and the old primary was back

Outage. **Found by** an independent test.

**How it showed.** The primary wrote some WAL while it was cut off. Its successor was killed just after the promotion. All three then stayed standbys.

**Cause.** The old primary compared timelines first, and waited for the successor. Patroni compared places alone, so the successor waited for the old primary.

**Fix.** Rule 16 in [the design](../two-sound-machines.md): `/sync`'s leader ignores a server on an earlier timeline. The model also found that nobody led if the successor stayed away, and the third had followed it. The third now stands in.

**Tests.** [`somebody_leads.py`](../../crates/shardtide/tests/cluster/somebody_leads.py) finds it without the rule.

**Cost.** None.
