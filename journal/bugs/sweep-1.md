# sweep-1: on flash, what was replaced or deleted while the log couldn't be read kept its space for ever

**Found by** an independent test of the core. It is [slivers-7](slivers-7.md) for a disk that goes on answering for its identity.

**Seen.** After 10 s of errors or garbage from one node's log, 50 MB of slivers took 106 MB, and half of that stayed when every blob was deleted.

**Cause.** The reclaimer took a record that didn't parse for one that it had dealt with.

**Fix.** Such records are listed in the checkpoint, and read again like what is doubted, for up to `--delete-after`.
If it is their entries that can't be read when slivers are removed, a walk of the log finds their records.

**Tests.** `so_does_that_of_records_that_made_no_sense_though_the_disk_answered`, `space_comes_back_of_slivers_that_were_removed_while_their_entries_made_no_sense`.

**Cost.** Two fields in the checkpoint, and that walk.

**It came back** with [aside-1](aside-1.md)'s fix, for a fault that outlasts `--delete-after`: the records were then given up, and nothing else freed them.
Now their segment is walked instead. That reclaims those that can be read, and [sets aside](../doubts.md) the rest, which is freed if it makes no sense for as long again.
So a record that has really rotted gives its space back too (`the_records_of_small_slivers_go_after_the_wait_and_the_others_stay`). The node answers as salvaging during that walk.
A hard disk's table that can't be read at a removal is [read again](aside-2.md).
