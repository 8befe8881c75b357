# r3-history-4: one node that came back two minutes after a failover stopped the whole cluster

Found by an independent test of 5b7abb0a.

**How it showed.** In a rack that was cut off, the node had heard of commits that no client was told of. Its mark stopped the new ledger until somebody ran `ledger rebuild`.

**Cause.** A ledger caught up unasked only while it counted as just promoted.

**Fix.** It [also does](../one-history.md#a-stale-mark-no-longer-needs-an-operator) if the mark is below a commit that it has attested, or if it was once promoted, has attested in this run, and has every attested row.

**Test.** `a_mark_from_below_an_attested_commit_needs_no_operator`.

**Cost.** See [the design](../one-history.md#what-it-costs).
