# vote-5: an old link sided with one slow machine, and hid an overwrite

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** The machine with the gateway and the coordinator was two hours slow, and the link three hours old. `undelete --since 1h` found nothing.

**Cause.** A link's date counted as its client's clock.

**Fix.** It shows only that its date has come, so it can choose only the later side.

**Test.** `scripts/repros vote-5`.

**Cost.** None.
