# r3-restore-4: a ledger that was lost again just after a catch-up needed a scan

Found by an independent test of 5b7abb0a.

**How it showed.** One node had joined the ledger that had caught up, and none had its rows yet.

**Cause.** A catch-up's own switch skips 100 epochs, and `may_ignore_switch` took any skip for a scan.

**Fix.** That switch keeps the committee, which gets its row before anything is confirmed. So it is ignored, if the nodes are fenced, no disk has a scan's note, and the epoch is the very one that a catch-up from this fleet has. The next catch-up skips past it.

**Test.** `a_ledger_that_is_lost_just_after_a_catch_up_can_catch_up_again`.

**Cost.** See [the design](../one-history.md#what-it-costs).
