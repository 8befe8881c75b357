# tokens-1: one machine's slow clock revived an expired token

**Found by** an independent test of tokens, locks and events.

**How it showed.** The machine had a gateway and the coordinator, and was ten minutes slow. An expired link worked, and an expired token deleted.

**Cause.** That machine had two of the three votes on the date.

**Fix.** A machine has [one vote](../date-vote.md). In doubt, tokens, links and forms expire by the later date. `status` names the clock.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`, and `scripts/repros tokens-1`.

**Cost.** While the date is in doubt, a token can be refused before its time. It works again once the clocks agree.
