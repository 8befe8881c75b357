# tokens-2: one machine's fast clock locked an object for ten years

**Found by** an independent test of tokens, locks and events.

**How it showed.** The bucket's default was a day, for compliance.

**Cause.** That of [tokens-1](tokens-1.md).

**Fix.** The ledger dates no lock while the [date is in doubt](../date-vote.md) by over a minute, and ends one only by the earlier date.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`, and `scripts/repros tokens-2`.

**Cost.** Until the clocks agree, a write that would get a retention gets 503.
