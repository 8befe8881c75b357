# recovery-6g: a rebuild replayed an edit whose condition a ledger had judged after going back

**Found** by reading, and then in a test of the rebuild.

**Seen.** A conditional put or deletion C has had [its round](recovery-6d.md). Before it is committed, another put P to that name is confirmed, and the ledger goes back unannounced and loses it.
The condition then holds, and C is committed. It gets 503, but after the rebuild it stood in the place of P.

**Cause.** A rebuild replayed what an edit did, and not its condition. Nor could it judge that: in the *mirror case* P was never confirmed and C was, so C must stand, and every disk has the same bytes in both.
Each gateway stores its mark, and then hears the nodes. Only the one that hears no other's confirms, and hearing wrote nothing.

**Fix.** Now it does, for an edit with a condition.

- Its outcome has a *premise*: its commit, and the blob that the name stood for.
- Once the hearing has passed, `Attest` adds a row that says so, and the gateway has the nodes store that too before it answers. So does a retry that is given an earlier try's success.
- A rebuild that finds more than one history judges each premise that no such row attests, against what the rows before it have made of the name. If it is false, the edit is skipped and named.

The row attests a range of commits, among the rows that lead up to it, so a retry needn't know its first try's key. The range begins at the last rebuild, or a rebuilt ledger would attest an edit that it had skipped.
For the same reason a gateway that has outlasted a rebuild confirms no conditional edit from before it.

The record counted as one history if each row followed the one before. Its first row was not compared with the backup's last, so a `DeleteBucket` of a ledger that had gone back took the names of missing blobs with it. Now it is.

**Tests.** `a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put` (with the mirror case, and a second rebuild), `nor_does_it_or_a_buckets_deletion_undo_what_only_the_backup_has`, and through a gateway's client `a_condition_is_attested_on_the_nodes_before_its_edit_is_confirmed`.

**Cost.** A conditional put, copy or deletion, and a repeated completion, take one more synced round to the nodes and two more transactions. New fields in `Row`, `Outcome`, `Attest` and `Attested`.
A gateway of an earlier version attests nothing, so in the mirror case its edit would be skipped. Rows from before a gap in the record are not judged, since their attestations may be in it. Those after it are (`nor_does_it_after_a_gap`), which at first they were not.

## What failed

| | why not |
| --- | --- |
| skip C whenever a replayed row has given the name another value | it undoes a confirmed edit in the mirror case |
| keep C's row from the nodes until they have been heard | a second copy of the ledger can confirm P between that hearing and the storing |
| have the ledger write C's value again, with no condition, once it has passed | that may land on a ledger which has lost a later confirmed put |
