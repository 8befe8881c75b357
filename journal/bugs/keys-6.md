# keys-6: a paused gateway undid an edit that came just after a coordinator's restart

**Found by** an independent test of the clients.

**How it showed.** On SQLite, the only coordinator was away for 12 s while a gateway was paused. A delete that had waited there passed a put of the first second afterwards.

**Cause.** Such a request has a second's leeway by the ledger's clock, and an outage moves that by a second. But since [life-3](life-3.md) a connection's first transaction moved it by nothing.

**Fix.** That transaction moves it by the uptime since the last, and a second at most.

**Test.** `an_outage_counts_for_a_second_though_its_coordinator_has_restarted`.

**Cost.** If coordinators disagree about the machine's uptime, each new connection gains a second.
