# spindle-1: a restart forgets rot that was found while writes failed

**Found by** an independent test of the fixes to the disks, on 3ddd0065. 0.2.0 has it too.

**How it shows.** A disk has rot and has gone read-only. `fsck` names 27 degraded blobs, and `status` counts the node as failed. The operator stops the node, makes the disk writable and starts it again.
`status` then shows the full margin, and no repair begins. A second `fsck` names the same 27 blobs. Nothing is lost, and the rot is healed once something reads it again, as a change does.

**The promise.** 9: a failed node counts against f until it or its successor has healed.

**Cause.** By reading: if its commit fails, `Writer::record_doubts` keeps the doubts only in memory. After a restart the index has every sliver, and the coordinator believes the node's report.
[change-4](change-4.md) closed this for a change's own reading, but not for `fsck`, the scrub or a download. A slice that was last reported as lacking by a node with `write_errors` could be read back before it counts.

**Test.** [a-restart-forgets-rot-that-was-found-while-writes-failed.py](../../tests/regression/disks/a-restart-forgets-rot-that-was-found-while-writes-failed.py).
