# sweep-3: a segment of the log that was set aside came back only if it fitted on the disk twice

**Found by** an independent test of the core. It is [doubt-2](doubt-2.md) on flash.

**Seen.** Nodes that were 60% full started during 3 s of zeros. They filled with copies, and a third of the blobs stayed unreadable.

**Cause.** A search released a run of blocks only when all of it had been copied, and kept no progress if the disk filled.

**Fix.** Each 2 MB is released as it is copied, and a step that finds no room doesn't stop the next.

**Test.** `a_log_that_was_set_aside_comes_back_though_the_disk_has_no_room_for_it_twice`.

**Cost.** None.
