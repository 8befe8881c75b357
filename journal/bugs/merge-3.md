# merge-3: until an upgrade is finished, a stale copy's deletion undoes a confirmed put

Found by an independent test of the rebuild's fixes. It is a case of [backup-5](backup-5.md) that the fix leaves.

**How it shows.** Every process runs the new program, at version 11. The deletion of a key and the dropping of a hold freeze with the ledger's machine. A spare confirms `put --to` and an upload by ID of the same bytes. After the rebuild the key gets 404, and the editor's hold is gone.
That breaks promise 23. The manual excepts only the edits that release 0.2.0 made.

**Cause.** Below version 12, `Txn::record_as_unchanged` records nothing, and `is_hold`, in the rebuild's conflicts.rs, takes no hold for confirmed.

**Fixed for holds.** Neither goes by the cluster's version any more, since release 0.2.0 can read such rows. The script's hold now stays.

**Keys.** `put --to` had no call to record its answer before version 12. No cluster runs below that any more.

**The whole kind.** Each edit chose for itself whether to record an answer that changed nothing, and did so by a `Tagged` outcome with the tags that the key had. That missed buckets ([merge-2](merge-2.md)), empty keys ([merge-4](merge-4.md)), a delete's failed condition, and a late try that was only answered.
Now an edit's `Subjects` say which buckets and keys its answer tells of. The guard that every edit passes records `Unchanged` for each that has got no other outcome, and the gateway attests a refusal as it does a success. Until version 13 it is the old `Tagged`.

A bucket's `Unchanged` defeats only another copy's making or deleting of that bucket. To let it defeat every unproved edit in the bucket would be allowed, but tools ask for a bucket before each upload, and beyond f a proof can be lost.

**Cost.** `BucketAlreadyOwnedByYou` and the other refusals take a short row, and one more round to the nodes.

**Tests.** `every_edit_that_displaces_anything_is_attested_on_the_nodes_before_it_is_confirmed`, `nor_an_empty_bucket_that_was_found_to_exist_and_it_fills_no_key_that_was_found_empty`, and at both versions `nor_does_it_remove_a_file_that_was_called_saved_or_a_hold_that_nothing_attests`.
