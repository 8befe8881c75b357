# tokens-17: after one `put --to` through a fast machine, `aws s3 sync` skipped that file for a year

**Found by** an independent test of tokens, locks and events.

**How it showed.** The object was dated a year ahead, and a key's dates never go back.

**Cause.** The command sent no date of its own, so the machine with the gateway and the coordinator decided.

**Fix.** Commands send their date, which chooses a side as a signature's does. Without one, a [date in doubt](../date-vote.md) is the earlier.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`, and `scripts/repros tokens-17`.

**Cost.** One more header.
