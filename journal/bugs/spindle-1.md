# spindle-1: a restart forgets rot that was found while writes failed

**Fixed. Found by** an independent test of the fixes to the disks, on 3ddd0065. 0.2.0 has it too.

**How it shows.** A disk has rot and has gone read-only. `fsck` names 27 degraded blobs, and `status` counts the node as failed. The operator stops the node, makes the disk writable and starts it again.
`status` then shows the full margin, and no repair begins. A second `fsck` names the same 27 blobs. Nothing is lost, and the rot is healed once something reads it again, as a change does.

**The promise.** 9: a failed node counts against f until it or its successor has healed.

**Cause.** By reading: if its commit fails, `Writer::record_doubts` keeps the doubts only in memory. After a restart the index has every sliver, and the coordinator believes the node's report.
[change-4](change-4.md) closed this for a change's own reading, but not for `fsck`, the scrub or a download.

**Fix.** The disk can't remember, so the ledger does. If a node's last heartbeat said that its writes fail and that it had found damage, its slices are overdue for reading back when it joins again. They count against f until it has read them, which finds the rot again.
To take only the slices that it had reported as behind would miss rot from its last seconds.

**Cost.** Such a node reads all that it holds, and lowers the margin meanwhile. So does one whose writes fail after a call to its disk has hung, since a heartbeat doesn't tell that from damage.

**Left.** Rot that no heartbeat has told of is still forgotten. By reading, so is rot on a disk that takes writes again, if its node is killed before it has healed or made a checkpoint.

**Test.** [a-restart-forgets-rot-that-was-found-while-writes-failed.py](../../tests/regression/disks/a-restart-forgets-rot-that-was-found-while-writes-failed.py).
