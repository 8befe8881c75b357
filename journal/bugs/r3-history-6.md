# r3-history-6: after a failover without one node, the last backup took a scan

Found by an independent test of 5b7abb0a.

**How it showed.** Only a node that was cut off had the row of an edit that got 503. The standby caught up without it, and the next rebuild found it.

**Cause.** That of [forks-8](forks-8.md).

**Fix.** [One history](../one-history.md): a rebuild names the tips of what it has kept. Once its ledger has attested, what it lacked is dead.

**Test.** `a_row_that_one_catch_up_has_missed_costs_the_next_no_scan`.

**Cost.** See [the design](../one-history.md#what-it-costs).
