# tokens-16: a gateway that had just started believed one coordinator's clock

**Found by** an independent test of tokens, locks and events.

**How it showed.** For 2 s it served an expired token, or locked puts for ten years.

**Cause.** Until it had heard nodes, it preferred the coordinator's date to its own.

**Fix.** A request that finds too few [votes](../date-vote.md) has more machines asked. If too few answer, a token that has an expiry gets 503, unless it is an operator's.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`, and `scripts/repros tokens-16`.

**Cost.** One round of calls for a gateway's first requests.
