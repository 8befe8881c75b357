# r3-restore-6: a catch-up undid `maintenance`

**Found by** an independent test of 0.3.0.

**How it showed.** After the backup one node's maintenance was ended, and another's begun. The catch-up undid both, and the next change replaced the node that was away.

**Cause.** The command was in the record only as an event, and no gateway stored that.

**Fix.** From version 14 it is the outcome `Maintenance`, with its end as a date. The ledger keeps each node's last in a document, and every rebuild's last transaction sets the fleet by that. The gateway [waits for the nodes](ended-secret.md).

**Cost.** The command takes two synced rounds.

**Test.** `maintenance_and_its_end_outlast_the_ledger` and `a_rebuild_leaves_every_table_as_it_was`.
