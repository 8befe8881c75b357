# recovery-14: a rebuild brought back a blob that the backup has as deleted (open in part)

**How it showed.** In one history of the simulator a blob was held at 21.6 s, released at 22.3 s and deleted at once. After a rebuild from a backup of 27.7 s it was back, with the hold `(rebuilt)`. Nothing was lost.

**Cause.** Such a blob is left out unless a later edit holds or names it, and every row that is replayed counted as later. But the replay begins after the last row that the nodes had vouched for, and here that was from before the hold.

**Wrong guesses** were that edits were missing, and that the judge was too strict. Copies of the ledger from that run showed one unbroken record, and the blob in `found_blobs`.

**Fix.** In one history, a row that the backup has is no claim on a blob that the backup has deleted. That takes a statement with two lookups for each replayed hold or name, which was not timed.

After a fork the same goes for holds, and the backup's own edits of names are [not replayed](../two-ledgers.md#the-same-result-twice) at all (`a_fork_brings_back_no_blob_that_the_backup_has_as_deleted`).

**What is left.** They are replayed if the other history has edited that very key before them. Then the blob still comes back, as any does that was deleted lately ([B4](B4.md)). The replay may then skip the edit that let it go, and a name would be left without its blob.
To go by the holds and names that stand after the first pass over the record was considered. But that pass doesn't know which removals the replay will skip for a lock, so a mistake would lose a locked version, where the bug only keeps a deleted blob.

**Test.** `an_edit_that_the_backup_has_is_no_later_one_though_no_node_had_vouched_for_it`.

**Since [one history](../one-history.md)** the other history's edit is dropped, so the backup's own are not replayed. What is left takes two branches of which neither is attested. No test shows that remainder.
