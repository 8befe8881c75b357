# history-2: a hidden version expires while its nodes are away

**Found by** an independent check of recorded histories, on a807bacb.

**How it shows.** In a fleet of many volumes a master is overwritten. Nodes with over 2f shards of its volume then go off, for longer than the rest of the grace, while the first volume keeps enough.
`undelete` prints `keep … LOST` and "There is nothing to bring back", and exits with 0. The nodes return with all their data, but the master has been deleted. If every node goes off, it is kept.
Disks that fail their reads for a while do the same in a fleet of ten nodes.

It takes an outage beyond f that outlasts what is left of the grace. The script shortens the grace to 35 s.

**The promise.** operating.md, of a lost blob: "The grace period stands still while too few nodes run". Promise 19: "Within the grace period a deletion or overwrite can be undone".
Promise 8's condition is narrower, and speaks only of the nodes that vouch for the ledger.

**Cause.** `Liveness::out_of_service_since` (`coordinator/src/liveness.rs`) asks `Fleet::vouched`, which counts only the first volume's holders, and only their heartbeats.
Meanwhile `Selection::step` (`protocol/src/catalog/undelete.rs`) rightly puts no lost version over a readable one. But unlike `restore`, it does nothing to keep the blob, and the command doesn't say to try again.

**Fix.** A grace [runs only](../grace-pauses.md) while some gateway reaches all but f shards of every volume. `undelete` exits with 75 if it has left a version alone because that is lost.

**Cost.** Nothing is deleted while any volume is beyond f.

**Test.** `a_grace_stands_still_while_over_f_shards_cannot_be_read`, and [a-hidden-version-expires-while-its-nodes-are-away.py](../../tests/regression/health/a-hidden-version-expires-while-its-nodes-are-away.py).
