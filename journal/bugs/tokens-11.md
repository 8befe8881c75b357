# tokens-11: one machine's fast clock ended others' tokens, and made one of an hour last a month

**Found by** an independent test of tokens, locks and events.

**How it showed.** It took one `token create` while that clock was 30 days ahead.

**Cause.** That of [tokens-1](tokens-1.md). Each new token has the ledger forget those that have expired.

**Fix.** They are forgotten by the [earliest date](../date-vote.md), and only if nodes have voted. No expiry is dated in doubt. `token create --secret-file` takes the same vote, where it went by its own machine's clock.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`, and `scripts/repros tokens-11`.

**Cost.** Until the clocks agree, `token create --expires` is refused. With `--secret-file` it waits up to 3 s for nodes that are silent.
