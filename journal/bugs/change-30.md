# change-30: a change was shown as finished before its lost blob was named

**Seen.** In the test for [cab6771](untested-fixes.md). One coordinator heard that a stripe was lost, and finished the change. For up to a second another's `status` said that the change was over, and named no blob.

**Cause.** `status` took the fleet from the ledger, but the nodes' reports from that coordinator's last liveness update.

**Fix.** The liveness record says when it was made. If a change has finished since, `status` reads it again.

**Test.** `the_first_status_after_a_change_names_the_blob_that_it_finished_without`.

**Cost.** A field at the end of the liveness record. For about a second after each change, `status` takes a second transaction.

## change-30b: two ways round that

An independent check found both, and each test failed before its fix.

- **A second loss.** A coordinator hurried a node's report into the liveness record only if it was that node's first loss. So a change could finish without naming a second blob. Now any stripe that is new does it (`it_names_a_second_lost_blob_as_soon_as_the_first`).
- **A late heartbeat.** The record took whichever heartbeat was merged last. One that a slow coordinator had held up unnamed the blob until the next. It could also take back that its node was behind.
  Now a process numbers its heartbeats, and the record ignores one that is older than another that it has (`a_heartbeat_that_arrives_late_does_not_take_a_loss_back`, `nor_anything_else_whichever_coordinator_hears_it`).

That costs a liveness update for each newly lost stripe, five a second at most. There is a field in heartbeats, and about 12 bytes a node in the liveness record.

**An independent check** found that the numbers had brought the first bug back on a slow ledger. A refused heartbeat still counts as a sign of life, and its number made the figures of the one before it void, though its own were not kept.
A change could then finish on that earlier report without naming the blob. A refused heartbeat's figures are now kept too (`a_loss_is_recorded_though_the_nodes_next_heartbeat_is_refused`, which failed before).
By reading, no restart, restore or rebuild has a node ignored for good: each join records the process, and that starts the count anew.
