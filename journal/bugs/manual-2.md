# manual-2: with no backup, a rebuild replayed edits from before a gap

**Found by** an independent test of the operator's procedures.

**Seen.** In a cluster that was over a month old, an overwritten key served its old bytes, a deleted one was back, and so was a grace of 0.

**Cause.** A node that has left the first volume keeps its last rows for ever. They were replayed, though those that undid them had expired.

**Fix.** With no backup, the rows before a gap are left out if they are over 30 days older than the newest, or if a node has copied the whole record from a ledger that no longer had them. Those before a gap in the last 30 days are still replayed, as they are after `--abandon-edits`, and it gives the gap's times.

**Test.** `with_no_backup_no_row_is_replayed_whose_undoing_may_have_expired`.

**Cost.** Names that only such old rows have don't come back.
