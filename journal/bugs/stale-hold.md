# stale-hold: a rebuild was refused for a blob that had been deleted

A wrongful refusal. **Found by** the simulator: `checked-rot`, seed 13, on d172b4e6. By reading, earlier releases have it too.

**How it showed.** A blob was released, purged with no grace, and deleted by the nodes. The ledger went back unannounced, to before the release. An editor held the blob there, and got no answer, but the row reached the nodes.
The scan then found a hold with no blob, and asked for `--abandon-blobs`.

**Cause.** Nothing attests a hold, so each counts as confirmed. Only one that is marked as unchecked, and that no node has, was known to be unanswered.

**Fix.** If the histories have forked, no edit is missing, and a blob that can't be put together has no name, the scan looks for its last `Saved` or `Purged`. If that is a purge, its holds are void, and the scan says so.
It looks only when it would otherwise refuse, since that takes a pass over the rows.

**Test.** `a_stale_copys_hold_of_a_purged_blob_does_not_have_it_missed`, in which a blob that was never purged is still missed. The seed showed the bug; that test was not run without the fix.

**Left, by reading.** A catch-up makes no such check, so it would keep the hold, and `status` would call the blob lost. It takes a ledger that goes back by more than the grace period and `--delete-after`.
And a blob that only the stale copy had purged, and that is also lost beyond f, is given up with a line, and without consent.
