# revive-6: a hold that got 503 makes a healthy fleet need `--abandon-blobs` (open)

**Found by** an independent test of the fixes to the rebuild.

**Trigger.** A blob is deleted after the backup. The backup is restored, and a coordinator and gateway start before the nodes. An editor asks to hold that blob. The operator rebuilds that ledger without restoring it again.

**Cause.** `hold_unless_checked` writes a row, which is the newest, so nothing bypasses it and it counts as a claim.

**Why it is open.** No fix has been tried yet. Suggested, from reading: a row that only the ledger has, past its `vouched`, and that no node has, is no claim. That may mend revive-1's first form too.

**Test.** `scripts/repros revive-6` runs [its script](../../repros/revive/an-unanswered-hold-makes-a-healthy-fleet-need-abandon-blobs.py), which is expected to show the bug.
