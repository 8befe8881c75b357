# stale-removal: a start with no index deleted a file that it needed

**Found by** three of the store's tests of a disk whose reads lie, when a patch for hard disks changed what they flush. The code was older.

**Seen.** One node lost one sliver for good, though no stored byte had changed. Other nodes would have healed it.

**Cause.** The start couldn't read its index, and took each file by its trailer. It then replayed a removal that was older than the file. The record of the later put was unreadable too, so the file seemed empty, and was deleted.

**Fix.** After a lost index, with any block of the log unread, each file that the replay has removed slivers from is set aside. It is searched when its record turns up.

**What failed.** The first fix kept only the files that the replay had emptied. A file with other slivers then stayed in use, and a compaction dropped the one that seemed removed.

**Tests.** `a_file_outlasts_a_removal_that_is_older_than_it` and `so_does_a_sliver_whose_file_that_removal_does_not_empty`. Both lose a sliver without a fix, and the second does with the first fix.

**Cost.** After a lost index, the space of what the log's tail has removed can come back as late as that of anything else that is set aside.
