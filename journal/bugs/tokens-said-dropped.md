# tokens-said-dropped: after a catch-up, a scan said that tokens were dropped

A wrong message. **Found by** [an independent test](../attacks-on-version-13.md).

**Cause.** A ledger that an earlier release has rebuilt lists its tokens in a row, since that rebuild may have dropped some without a word. `Txn::note_tokens` took a catch-up for such a rebuild.
By reading, that row also sent later replays down the path for forked histories.

**Fix.** It goes by the last scan.

**Test.** `a_later_scan_does_not_say_that_a_catch_up_has_dropped_tokens`.
