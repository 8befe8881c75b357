# lost-purge: a blob that has had 410 is back after a catch-up

**Open.** `an_abort_a_deletion_and_a_catch_up_each_leave_a_blobs_neighbours_alone` met it. 65d80776 had that test wait for a second purge, and an independent reading of that change saw the bug.

**How it shows.** A blob's grace ends, and it gets 410. The ledger then loses its last seconds, and catches up. The blob is served by its ID again, with its right bytes, for one more grace: a week by default. Its names and holds stay deleted.

**The promise.** 19: after its grace a blob answers 410, and a gateway serves a deleted blob only while it can't reach the ledger.

**Cause.** A purge is no client's edit, so no gateway stores its row, `Purged`, and no answer waits for it. `Txn::delete_blobs` (ledger/src/holds.rs) drops the blob in that commit, and 410 follows at once.
The nodes get the row [with the next edit or fetch](B4.md), which takes up to 5 s in the smallest fleet. A catch-up without it replays the deletion, and so begins the grace anew. By reading, a scan does the same.

**Design for the fix, not built.** Say that a blob has gone only once the nodes have its purge, as for any edit.

1. The coordinator's answer that a blob is unknown names the commit of the newest purge, if the nodes have yet to attest that. One number for all blobs is enough.
2. The gateway then stores the unsaved rows and has them attested, as it does after a deletion, before it answers 410 or 404. If it can't, it answers 503.
3. The purging loop has its rows stored after each batch, so that few answers wait.

It takes an attestation, since after a fork a replay skips a purge that has none. The cost is a round of the nodes for each batch, and a wait for denials that come just after one. Model-check it first, with an upload of the same blob between the purge and its attestation.
Before `upgrade --finish` a purge has no row, so this would not help there.

To keep the deletion's own date in a replay is not enough. The blob would be served until the next purge, and one that the lost ledger had given a new grace would go early.

**Until then,** repeat a takedown after a failover or a rebuild.

**Test.** `known_bug_a_blob_that_was_purged_just_before_a_catch_up_stays_deleted`, which is expected to fail. Its nodes get only the rows that it hands them, so nothing races. It looks at the ledger, so with this fix it must store the rows as a gateway would.
