# last-2: a rebuild took garbage for absent

**Found by** an independent test of the fix of [doubt-1](doubt-1.md).

**Seen.** The nodes started for a rebuild while all but their identity files gave 0x5a. It exited with 0 and no flag, and every blob and name since the backup was 404.

**Cause.** A node knew that it couldn't read only by the bytes that it got: zeros, or errors. And no gap shows that the newest rows of the record are missing.

**Fix.** The rebuild no longer has to guess from the bytes. A node's identity, which has a checksum, names the last row that it has stored. If no node can give that row, this one counts against f.
So the newest edits can't go missing unnoticed, whatever the reads give, in however few blocks, and also if the fault begins after the inventory. With the edits the [check of the result](../rebuild-gives-up-nothing.md) misses no blob.
For older blobs and no backup, a node also counts against f while it has set aside a whole file of which nothing parses.

The row is noted once it is durable, and before the node answers. It can't go with its own mark, which is stored first: a power cut between the two would have every node name a row that none has.
At first it went with the next mark, so the last edit before the ledger's loss was often noted nowhere.

**Tests.** `nodes_that_can_not_give_the_last_rows_that_they_have_stored_count_as_missing`, `a_store_that_cannot_read_what_it_has_set_aside_is_still_salvaging`.

**Cost.** A field in the identity and in `Inventory`. A node that stores an edit makes five syncs, where it made three, and an upload's hold is such an edit.
