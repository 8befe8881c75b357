# disks-7: errors on a node's `edits-N` counted as no fault

**Found by** an independent test of the disks.

**Seen.** After `chmod 0 edits-*` on one node of ten the margin stayed whole, and the node logged nothing. Each change took twice its bound, and gave up on the node, and none replaced it.

**Cause.** Only slivers' reads and writes told `DiskHealth` how they went. So the node passed for a sound holder that was still reading back. Failures to store a mark or a memo were dropped in the same way.

**Fix.** An error on the record of edits or on the identity files is logged, and has the disk count as failing its writes. That lasts until a spot check has used all those files. A write to the log doesn't end it.

**Test.** `a_node_that_cannot_store_edits_or_marks_has_failed_until_it_can`.

**Cost.** Such a node counts against f, and is replaced like any other whose disk fails.
