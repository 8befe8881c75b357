# forks-8: after a failover's own catch-up, a restore of the last backup needed a scan

Found by an independent test of 5b7abb0a.

**How it showed.** One row of a request that got 503 was on one node, and older than the rows that the catch-up read. The next rebuild found it.

**Cause.** A catch-up refused any row that an earlier one had gone on without.

**Fix.** [One history](../one-history.md): a rebuild names the tips of what it has kept. Once its ledger has attested, what it lacked is dead.

**Test.** `a_row_that_one_catch_up_has_missed_costs_the_next_no_scan`.

**Cost.** See [the design](../one-history.md#what-it-costs).
