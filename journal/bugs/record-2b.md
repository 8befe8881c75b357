# record-2b: a key's only writer was refused once half of the nodes' clocks had been stepped

**Found by** a review of the fix of [record-2](record-2.md).

**How it showed.** After the fifth of ten nodes was stepped 5 s forward, overwrites of one size got 503 for a moment.

**Cause.** The time between two like requests is also measured by the nodes' date, since the ledger's clock stands still in an outage. When that date leapt, a request seemed to have come 5 s after another with the same second in its signature, as a late try does.

**Fix.** Half of the nodes [move no date](../date-vote.md). And where the ledger's clock has been seen to run since the earlier request, the date counts for no more than a second beyond it.

**Test.** `a_step_of_the_date_makes_no_try_late_while_the_ledgers_clock_has_run`, and `scripts/repros record-2b`.

**Cost.** None. While most nodes are fast, every signature still counts as old, which widens [late-1](late-1.md).
