# porter-2: an edit that one rebuild has skipped takes effect in the next

Lost. **Found by** an independent test of the operator's tools, by reading.

**How it shows.** An unconfirmed delete is on one node. A rebuild leaves that node out, and an editor tags the key. The operator starts over with the node, as the manual says, and that rebuild skips the delete. Then that node's disk is swapped. The next rebuild from the same backup carries the delete out, and doesn't name it: the key gets 404.

**The promise.** 23: every acknowledged edit is recovered, and a second rebuild gives what the first gave.

**Cause.** A rebuild adopts the rows that it skips, so all nodes get them in the next history's pages. Nothing records that they were skipped. `Record::bypassed` begins with the first history that has a row, and once the only older page has gone, that is the one which adopted it. The history that went without it comes earlier, and is passed over. Its own pages also go as their nodes are replaced.

**Fix.** The rebuild that first finds such rows lists them in a row of its own, `Row::found_late`. That is in the record, so it outlasts every node that had the older pages. See [rows that are found late](../two-ledgers.md#rows-that-are-found-late).

**Test.** `what_became_of_each_stands_in_every_later_rebuild_whichever_nodes_are_left`, and [the script](../../tests/regression/rebuild/an-edit-that-one-rebuild-skipped-takes-effect-in-the-next.py).

**Cost.** A field of one byte in every row, which release 0.2.0 passes over. That takes the row of an upload to 504 bytes in PostgreSQL, so its budget in `a_blob_of_900_mb_takes_at_most_4_kb` went from 500 to 510. A new kind of outcome would cost nothing there, but 0.2.0 could not read a row with one. One more transaction in such a rebuild.
