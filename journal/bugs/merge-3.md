# merge-3: until an upgrade is finished, a stale copy's deletion undoes a confirmed put (open)

Found by an independent test of the rebuild's fixes. It is a case of [backup-5](backup-5.md) that the fix leaves.

**How it shows.** Every process runs the new program, at version 11. The deletion of a key and the dropping of a hold freeze with the ledger's machine. A spare confirms `put --to` and an upload by ID of the same bytes. After the rebuild the key gets 404, and the editor's hold is gone.
That breaks promise 23. The manual excepts only the edits that release 0.2.0 made.

**Cause.** Below version 12, `Txn::record_as_unchanged` records nothing, and `is_hold`, in the rebuild's conflicts.rs, takes no hold for confirmed.

**Fixed for holds.** Neither goes by the cluster's version any more, since release 0.2.0 can read such rows. The script's hold now stays.

**Still open for keys.** `put --to` finds its bytes there, and the call that would record that, `ConfirmObject`, takes version 12. To write the name again would give every unchanged file another version.

**Tests.** `nor_does_it_remove_a_file_that_was_called_saved_or_a_hold_that_nothing_attests` runs at both versions. The script (last in 8a78b3d5), which needs release 0.2.0.
