# change-30: a change was shown as finished before its lost blob was named

**Seen.** In the test for [cab6771](untested-fixes.md). One coordinator heard that a stripe was lost, and finished the change. For up to a second another's `status` said that the change was over, and named no blob.

**Cause.** `status` took the fleet from the ledger, but the nodes' reports from that coordinator's last liveness update.

**Fix.** The liveness record says when it was made. If a change has finished since, `status` reads it again.

**Test.** `the_first_status_after_a_change_names_the_blob_that_it_finished_without`.

**Cost.** A field at the end of the liveness record. For about a second after each change, `status` takes a second transaction.
