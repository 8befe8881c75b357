# restore-7: the row of an overwrite that was never answered deleted a confirmed name in a later rebuild

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** One node alone had the row, and the first rebuild left it out. The overwrite's blob was deleted. A second rebuild with that node replayed the row, found no blob, and deleted the name.

**Cause.** Every row was replayed, though a later history had gone on without it.

**Fix.** No rebuild deletes a name any more. A hold or a name is skipped if its blob can't be found, at most f shards are missing, and the nodes' pages show that an earlier rebuild's ledger went on without its row. The name then keeps the value that has been served since.

The first fix took any row that a later one branched off before for unconfirmed. But a coordinator that has once started on an empty database writes such a row, and then confirmed names were skipped (revive-1, from an independent test of this fix). `a_name_from_another_history_keeps_its_bucket` now shows that.

Such a row whose blob still exists, or that deletes something, is replayed, as an edit that got no answer may be. One from a ledger that went back unnoticed, with no rebuild since, stops a rebuild as any missing blob does.

**Test.** `an_overwrite_that_was_never_confirmed_deletes_no_name_when_its_blob_has_gone`.

**Cost.** None.
