# twice-4: a node that was dead when it retired takes the place of the live one of its name (open)

**Found by** an independent test of the fix of [again-5](again-5.md). The fix of [revive-4](revive-4.md) caused it.

**Trigger.** Nodes die and are retired, so they never hear of it. New machines take their names. The ledger is lost, and the rebuild's list has the mended old machines first.

**Cause.** Of two directories with one name the first in the list stays, unless its own memo says that it has retired.

**Why it is open.** No fix has been tried yet. Suggested, from reading: refuse a list whose first directory is not the one that the backup or the newest memos have under that name, unless the operator names it.

**Test.** `scripts/repros twice-4` runs [its script](../../repros/twice/a-node-that-was-dead-when-it-retired-takes-the-place-of-the-live-one.py), which is expected to show the bug.
