# merge-2: a stale copy's deletion removes what a 412 has called saved

Found by an independent test of the rebuild's fixes. Release 0.2.0 has it too.

**How it shows.** A deletion is on its way when the ledger's machine freezes, and its client gives up. A spare answers 412 to a put of that key with `If-None-Match: *`, so the file counts as saved. The old machine wakes and commits the deletion. After the rebuild the key gets 404, and the report doesn't name it.
In the same way an empty bucket goes after `BucketAlreadyOwnedByYou`. [commit-7](commit-7.md) and rule 9 were to make such an answer hold.

**Cause.** An unconfirmed edit [gives way](../two-ledgers.md) only to an attested row about the same thing. `refuse`, in the coordinator's notices.rs, leaves a note but no row, and `RefuseWrite` is `Unrecorded`. The stale copy never sees that note.

**Fix.** A write that is refused, before its bytes are read or by its condition at its commit, records its key as unchanged. The answer waits for that row's attestation.

**Cost.** Such a refusal takes two synced rounds to the nodes, and is a 503 while they can confirm no edit.

`BucketAlreadyOwnedByYou` recorded nothing at first, so an empty bucket could still go. Now [every such answer is recorded](merge-3.md).

**Tests.** `every_edit_that_displaces_anything_is_attested_on_the_nodes_before_it_is_confirmed` has both refusals. [The script](../../tests/regression/rebuild/a-delete-that-froze-with-the-old-ledger-removes-what-a-412-called-saved.py).
