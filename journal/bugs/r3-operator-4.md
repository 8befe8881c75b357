# r3-operator-4: nobody led after a crash, while a switchover was scheduled

Outage. **Found by** an independent test.

**How it showed.** A switchover was scheduled for five hours later, and its candidate was restarted. Then the primary's PostgreSQL was killed, and all three stayed standbys.

**Cause.** In Patroni's race the two servers in `/sync` left the lead to the request's candidate, which declined since `/sync` didn't name it. A request also kept the third server from standing in.

**Fix.** Rule 15 in [the design](../two-sound-machines.md): a switchover binds the race only when it is due, to a server that `/sync` names, and for 5 s.

**Tests.** [`somebody_leads.py`](../../crates/shardtide/tests/cluster/somebody_leads.py) finds it without the rule.

**Cost.** None. As before, whoever wins a race erases the request.
