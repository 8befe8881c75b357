# revive-6: a hold that got 503 made a healthy fleet need `--abandon-blobs`

**Found by** an independent test of the fixes to the rebuild.

**Seen.** A blob was deleted after the backup. The backup was restored, and a coordinator and a gateway started before the nodes. An editor asked to hold that blob, and got 503. The rebuild then refused, and with the flag listed the blob as lost.

**Cause.** Such a hold [is made](life-2.md) though no node has vouched for the ledger, and counted as a claim like any other.

**Fix.** Its outcome says that it was made so, and whether the ledger had that hold already. If no node has its row, it was never confirmed. If its blob can't be put together either, it adds no claim, and one that stood before it stays.
The rebuild drops it in a row of its own, since the nodes then get the hold's row too.

**Test.** `a_hold_that_was_never_answered_does_not_have_a_deleted_blob_missed`.

**Cost.** A field in the outcome, and one more read for a hold before the rollback check.
