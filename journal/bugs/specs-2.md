# specs-2: a coordinator without the ledger kept `ShardtideMarginGone` firing

**Found by** an independent test of what the code relies on.

**How it showed.** The alert held though every node was back.

**Cause.** It served the margin however old its view was.

**Fix.** After 10 s without the ledger it serves no series of the margin, dead nodes, space or the change.

**Test.** `scripts/repros specs-2`.

**Cost.** Those alerts lapse while no coordinator has the ledger. `ShardtideLedgerAway` fires then.
