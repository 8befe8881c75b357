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

**Left.** Rot is still forgotten if the node stops before a heartbeat has told that its writes fail. By reading, so is rot on a disk that takes writes again, if its node is killed before it has healed or made a checkpoint.

**Test.** [a-restart-forgets-rot-that-was-found-while-writes-failed.py](../../tests/regression/disks/a-restart-forgets-rot-that-was-found-while-writes-failed.py).
