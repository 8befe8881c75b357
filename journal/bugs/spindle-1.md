# spindle-1: a restart forgets rot that was found while writes failed

**Fixed. Found by** an independent test of the fixes to the disks, on 3ddd0065. 0.2.0 has it too.

**How it shows.** A disk has rot and has gone read-only. `fsck` names 27 degraded blobs, and `status` counts the node as failed. The operator stops the node, makes the disk writable and starts it again.
`status` then shows the full margin, and no repair begins. A second `fsck` names the same 27 blobs. Nothing is lost, and the rot is healed once something reads it again, as a change does.

**The promise.** 9: a failed node counts against f until it or its successor has healed.

**Cause.** By reading: if its commit fails, `Writer::record_doubts` keeps the doubts only in memory. After a restart the index has every sliver, and the coordinator believes the node's report.
[change-4](change-4.md) closed this for a change's own reading, but not for `fsck`, the scrub or a download.

**Fix.** The disk can't remember, so the ledger does. If a node's last heartbeat said that its writes fail, its slices are overdue for reading back when it joins again. They count against f until it has read them, which finds the rot again.
The first fix also asked that the heartbeat had told of damage. The script then showed the bug in a full test run, since it stops the node as soon as `fsck` has answered.

**Cost.** Such a node reads all that it holds, and lowers the margin meanwhile. That goes for any node that restarts while its writes fail or hang, with or without rot.

**The second fix.** Rot was still forgotten if the node stopped before a heartbeat had told that its writes fail, or if the disk took writes again and the node was killed before it had healed.
Now a store that can't record damage notes that, before the sliver shows as lacking. So every heartbeat that tells of the damage says so too, and the ledger has the node read back when it next joins. `fsck` reports such damage only once the ledger knows.

The note lasts for the run. To clear it, the store would have to write its doubts again when the disk recovers, which is more code on its most delicate path. All that it would save is one reading back, of a disk that has both rotted and failed writes.

**Left.** Damage that nobody has been told of can be forgotten, and is then as unseen as before it was read.

**Tests.** `rot_is_unrecorded_only_if_it_is_found_while_writes_fail`, `a_node_that_could_not_record_its_rot_counts_after_a_restart_though_its_writes_work`, and [a-restart-forgets-rot-that-was-found-while-writes-failed.py](../../tests/regression/disks/a-restart-forgets-rot-that-was-found-while-writes-failed.py).
