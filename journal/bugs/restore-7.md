# restore-7: the row of an overwrite that was never answered deleted a confirmed name in a later rebuild

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** One node alone had the row, and the first rebuild left it out. The overwrite's blob was deleted. A second rebuild with that node replayed the row, found no blob, and deleted the name.

**Cause.** Every row was replayed, though a later history had gone on without it.

**Fix.** No rebuild deletes a name any more. A hold or a name in a row that a later row has bypassed is skipped if its blob can't be found, and at most f shards are missing: a confirmed one's blob would be there, unless a later row had let it go.

**Test.** `an_overwrite_that_was_never_confirmed_deletes_no_name_when_its_blob_has_gone`.

**Cost.** None.
