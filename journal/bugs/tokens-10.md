# tokens-10: a coordinator's slow clock hid a deletion from `--since`

**Found by** an independent test of tokens, locks and events.

**How it showed.** `events --since 1h` and `undelete --since 1h` missed edits that were seconds old.

**Cause.** Events, the rows by which they are found, and the start of a search were dated by the coordinator's own clock.

**Fix.** All three take the [gateway's date](../date-vote.md). For what no gateway asks for, gateways tell a coordinator that its clock is outvoted.

**Test.** `an_outvoted_clock_is_named_and_changes_nothing`, and `scripts/repros tokens-10`.

**Cost.** A new field in `ListEvents`, and the call `ReportClocks`.
