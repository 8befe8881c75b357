# fourth-5: expired edits were replayed if the oldest row that was left had no edit

**Found by** an independent test of the last fixes to the rebuild, one of which caused it.

**Seen.** As in [manual-2](manual-2.md), in a quiet cluster whose oldest row was a retirement.

**Cause.** So that a rebuild's own row would not count as a ledger's oldest, no row without an edit did.

**Fix.** Only a row that lists a rebuild's tokens is left out. [fourth-5b](fourth-5b.md) is what that left.

**Test.** `with_no_backup_no_row_is_replayed_whose_undoing_may_have_expired`, whose oldest row now has no edit.

**Cost.** None.
