# porter-1: a second rebuild lets the lost ledger's unanswered edits undo later ones

Lost. **Found by** an independent test of the operator's tools, with crashes under load.

**How it shows.** The ledger commits a delete just as the nodes lose power, so no node has it, and it is never confirmed. The ledger is rebuilt from a backup. The object is still there, and an editor tags it. A second rebuild begins with what was left of the first ledger, which the manual says to keep, or with a backup from those moments. The key then gets 404, and the rebuild names no edit.
The same goes for the removal of a version, after the editor has taken its delete marker off. An unanswered put under a lock can give Object Lock to a plain bucket that has since taken its bucket's name.

**The promise.** 23: every acknowledged edit is recovered, whatever a stale copy has done. 20: a request that got 503 undoes no later one.

**Cause.** `Branches::are_apart` takes a row to be apart from those after a later rebuild only if it is among `Record::bypassed`. That looks for the first history on the nodes that has the row. A row that only the ledger has is in none, so it is never bypassed, though the later pages cover its place without it. So it is not taken back.

**Fix.** A row counts as had by the history that its own `rebuilt` names, whether or not a node has a page of that. So the later pages now show that it was missed. This was mended together with [porter-2](porter-2.md) and [porter-3](porter-3.md): see [rows that are found late](../two-ledgers.md#rows-that-are-found-late).

**Test.** `one_that_only_the_lost_ledger_has_undoes_no_later_edit`, and [the script](../../tests/regression/rebuild/a-second-rebuild-lets-the-lost-ledgers-unanswered-edits-undo-later-ones.py).

**Cost.** None.
