# merge-2: a stale copy's deletion removes what a 412 has called saved (open)

Found by an independent test of the rebuild's fixes. Release 0.2.0 has it too.

**How it shows.** A deletion is on its way when the ledger's machine freezes, and its client gives up. A spare answers 412 to a put of that key with `If-None-Match: *`, so the file counts as saved. The old machine wakes and commits the deletion. After the rebuild the key gets 404, and the report doesn't name it.
In the same way an empty bucket goes after `BucketAlreadyOwnedByYou`. [commit-7](commit-7.md) and rule 9 were to make such an answer hold.

**Cause.** An unconfirmed edit [gives way](../two-ledgers.md) only to an attested row about the same thing. `refuse`, in the coordinator's notices.rs, leaves a note but no row, and `RefuseWrite` is `Unrecorded`. The stale copy never sees that note.

**Suggested fix.** When a condition is unmet because the key has an object, call `record_as_unchanged`, and attest it as for `ConfirmObject`. A bucket that exists needs such a row too.

**Test.** [The script](../../tests/regression/rebuild/a-delete-that-froze-with-the-old-ledger-removes-what-a-412-called-saved.py).
