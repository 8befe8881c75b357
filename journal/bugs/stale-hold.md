# stale-hold: a rebuild was refused for a blob that had been deleted

A wrongful refusal. **Found by** the simulator: `checked-rot`, seed 13, on d172b4e6. By reading, earlier releases have it too.

**How it showed.** A blob was released, purged with no grace, and deleted by the nodes. The ledger went back unannounced, to before the release. An editor held the blob there, and got no answer, but the row reached the nodes.
The scan then found a hold with no blob, and asked for `--abandon-blobs`.

**Cause.** Nothing attests a hold, so each counts as confirmed. Only one that is marked as unchecked, and that no node has, was known to be unanswered.

**The first fix** voided the holds of a missing blob whose last row was a purge. It left two wrong answers. A catch-up made no such check, so `status` called the deleted blob lost.
And a purge may itself be the stale copy's: then a blob with a confirmed hold, which was lost beyond f, was called deleted, and given up without consent.

**Fix.** Nothing attests a hold or a purge, so those two rows look the same whichever copy was stale. The verdict on a fork now lists the blobs that are *held in vain*: the purge is in no branch that is known to be stale, and every hold beside it is in one.
A row is known to be stale if another branch has an attested row, or if no node has it. A scan voids those holds if the blob is missing, and a catch-up voids them in any case. Both say so.

**Tests.** `a_stale_copys_hold_of_a_purged_blob_does_not_have_it_missed`, whose release is now attested as a gateway's is; `nor_does_it_outlast_a_catch_up`; `a_stale_copys_purge_does_not_have_a_lost_blob_taken_for_deleted`.

**If neither copy has attested anything since they parted,** the hold may have been confirmed, and it stays. A scan then asks for consent, and after a catch-up the blob counts as lost.
With the defaults the nodes delete three days after the purge, so it takes that long with no deletion, overwrite or token.

**Since [one history](../one-history.md)** the copy that serves attests within seconds, idle or not, so the stale hold is dropped with its row. Only a fleet whose disks are too full for an attestation can still meet it.
