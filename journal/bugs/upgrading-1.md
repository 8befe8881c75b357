# upgrading-1: a rebuild left out, as deleted, what an earlier one had given up

**Found by** an independent test of upgrading.

**Seen.** d0dc5ecb's rebuild had given blobs up, since disks were away. After the upgrade and a backup the disks turned up. The rebuild had every sliver, exited with 0, and the blobs answered 410.
So it was, with no upgrade, for a blob that was in its grace when a rebuild lacked its disks.

**Cause.** The fix of [rebuild-6](rebuild-6.md) believed every tombstone, and a rebuild left the same for a blob that it couldn't find as a deletion does.

**Fix.** A deletion now leaves a tombstone of another value, and only that is believed. A rebuild leaves one only if it has every edit and has given nothing up.

**Test.** `a_blob_that_a_rebuild_could_not_find_does_not_pass_for_deleted_in_the_next`. Its script needs d0dc5ecb's program in `$OLD_SHARDTIDE`.

**Cost.** A blob that was deleted before the upgrade comes back if a listed disk still has all of it, as it did then. New tombstones stay in the index of pending deletions, at its far end.
