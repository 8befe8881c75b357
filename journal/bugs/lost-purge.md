# lost-purge: a blob that has had 410 is back after a catch-up

**Fixed.** `an_abort_a_deletion_and_a_catch_up_each_leave_a_blobs_neighbours_alone` met it. 65d80776 had that test wait for a second purge, and an independent reading of that change saw the bug.

**How it shows.** A blob's grace ends, and it gets 410. The ledger then loses its last seconds, and catches up. The blob is served by its ID again, with its right bytes, for one more grace: a week by default. Its names and holds stay deleted.

**The promise.** 19: after its grace a blob answers 410, and a gateway serves a deleted blob only while it can't reach the ledger.

**Cause.** A purge is no client's edit, so no gateway stores its row, `Purged`, and no answer waits for it. `Txn::delete_blobs` (ledger/src/holds.rs) drops the blob in that commit, and 410 follows at once.
The nodes get the row [with the next edit or fetch](B4.md), which takes up to 5 s in the smallest fleet. A catch-up without it replays the deletion, and so begins the grace anew. By reading, a scan does the same.

**Fix.** An answer about a blob's references now shows its purge, as it does its holds and names. A gateway that is told that a blob has been deleted asks again in that way, and so has the nodes store any row that they lack before it answers 410. A 404 doesn't wait, since every `put` begins with one.

To keep the deletion's own date in a replay would not have been enough. The blob would be served until the next purge, and one that the lost ledger had given a new grace would go early.

**Cost.** A 410 takes a second question to the ledger, and a round of the nodes if they lack any edit of a name or a hold.

**Test.** `a_blob_that_has_had_410_stays_deleted_through_a_catch_up`. It replaces a test that looked only at the ledger, with no gateway.
