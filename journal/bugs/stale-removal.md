# stale-removal: a start with no index deletes a file that it needs

**Found by** three of the store's tests of a disk whose reads lie, when [shared extents](../hard-disk-week.md) changed what they flush. The code is older.

**Seen.** One node lost one sliver for good, though no stored byte had changed. Other nodes would have healed it.

**Cause.** The start couldn't read its index, and took each file by its trailer. It then replayed a removal that was older than the file. The record of the later put was unreadable too, so the file seemed empty, and was deleted.

**Open.** [The patch](../patches/hard-disk-week.patch) has a fix in `recover.rs`. No test fails without the rest of the patch.
