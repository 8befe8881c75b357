# porter-3: a rebuild drops an object that `put` has found saved since the last one

Lost. **Found by** an independent test of the operator's tools, by reading.

**How it shows.** An unconfirmed edit that gives a key its object is on one node. A rebuild leaves that node out. The operator starts over with it, as the manual says, and the edit takes effect. An editor's `put --to` finds the file saved, and exits with 0. The next rebuild from the same backup skips the edit, "since it would undo one that another copy of the ledger has confirmed", and the key gets 404. The confirmed one is that answer of `put`, and a change of tags would do as well. The blob is kept by its ID.

**The promise.** 23: every acknowledged edit is recovered, and a second rebuild gives what the first gave. 2: `put` exits with 0 only if the file is saved.

**Cause.** `Record::bypassed` says only that some later history went without a row. `Branches::are_apart` then takes it to be apart from the rows of every later history, also of one that had it.

**Fix.** Each bypassed row now comes with the history that took it in, and is apart only from the edits of histories before that. See [rows that are found late](../two-ledgers.md#rows-that-are-found-late).

**Test.** `what_became_of_each_stands_in_every_later_rebuild_whichever_nodes_are_left`, and [the script](../../tests/regression/rebuild/a-rebuild-drops-an-object-that-put-has-found-saved-since-the-last.py).

**Cost.** None.
