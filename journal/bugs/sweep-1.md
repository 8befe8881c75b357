# sweep-1: on flash, what was replaced or deleted while the log couldn't be read kept its space for ever

**Found by** an independent test of the core. It is [slivers-7](slivers-7.md) for a disk that goes on answering for its identity.

**Seen.** After 10 s of errors or garbage from one node's log, 50 MB of slivers took 106 MB, and half of that stayed when every blob was deleted.

**Cause.** The reclaimer took a record that didn't parse for one that it had dealt with.

**Fix.** Such records are listed in the checkpoint, and read again like what is doubted, for up to `--delete-after`.
If it is their entries that can't be read when slivers are removed, a walk of the log finds their records.

**Tests.** `so_does_that_of_records_that_made_no_sense_though_the_disk_answered`, `space_comes_back_of_slivers_that_were_removed_while_their_entries_made_no_sense`.

**Cost.** Two fields in the checkpoint, and that walk.

**Open in part.** Its script shows it again since [aside-1](aside-1.md)'s fix, probably because its fault outlasts its `--delete-after`, and the records are given up.

**Left.** A record whose header and footer have really rotted keeps its blocks, unless they are set aside.
A full hard disk whose table can't be read at a removal punches nothing, until more of that file is removed.
