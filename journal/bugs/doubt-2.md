# doubt-2, doubt-3: files that were set aside came back only by being copied, and slowly

**Found by** an independent test of the store's [doubts](../doubts.md). The fix of [disks-3](disks-3.md) made these of what had been a loss.

**Seen.** Hard disks that were 74% full started during 2 s of zeros. They filled with copies, and 37 blobs of 80 stayed unreadable. With room, the blobs took 45 s to come back (doubt-3).

**Cause.** A search put every sliver again, and kept the original until `--delete-after`. And it read all of every file while the disk gave zeros, and then paused for twenty times as long.

**Fix.** A file is adopted once its trailer can be read. If its range has another by then, it is copied and goes at once. A long file whose beginning, middle and end all give nothing is read whole only before it is freed.
No pause is longer than the fault may have lasted.

**Test.** `files_that_were_set_aside_come_back_though_the_disk_has_no_room_for_copies`.

**Cost.** Copying takes room for one file, up to 1 GB.
