# porter-2: an edit that one rebuild has skipped takes effect in the next

Lost. **Found by** an independent test of the operator's tools, by reading.

**How it shows.** An unconfirmed delete is on one node. A rebuild leaves that node out, and an editor tags the key. The operator starts over with the node, as the manual says, and that rebuild skips the delete. Then that node's disk is swapped. The next rebuild from the same backup carries the delete out, and doesn't name it: the key gets 404.

**The promise.** 23: every acknowledged edit is recovered, and a second rebuild gives what the first gave.

**Cause.** A rebuild adopts the rows that it skips, so all nodes get them in the next history's pages. Nothing records that they were skipped. `Record::bypassed` begins with the first history that has a row, and once the only older page has gone, that is the one which adopted it. The history that went without it comes earlier, and is passed over. Its own pages also go as their nodes are replaced.

**Fix.** None yet. Beginning with the row's own `rebuilt` would mend this and [porter-1](porter-1.md), but only while some node has that history's pages. So the verdict may have to be in the record.

**Test.** [The script](../../tests/regression/rebuild/an-edit-that-one-rebuild-skipped-takes-effect-in-the-next.py).
