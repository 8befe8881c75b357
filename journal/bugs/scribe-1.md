# scribe-1: the page brings a pruned draft back for a deleted master

**Found by** an independent test of the clients. **Fixed.**

**How it shows.** A file is deleted from a bucket with versioning, and the grace of that ends. An older version of it is then removed, as a lifecycle rule does. **Deleted files** lists the file as just deleted, and **Bring back** makes that draft current, over the master that is still under the marker. `undelete` rightly finds nothing.

**The promise.** [editors.md](../../docs/editors.md): **Deleted files** undoes a deletion. [undelete.md](../../docs/undelete.md#which-version-comes-back): removing a noncurrent version changes no `GET`.

**Cause.** `lastShown` in `crates/gateway/files/versions.js` ranks a version with no spell low, but takes it if the key has no other hidden one.

**Fix.** The page passes over a version that has no spell, as the command does.

**Cost.** None.

**Test.** [The script](../../tests/regression/versions/the-page-brings-a-pruned-draft-back-for-a-deleted-master.py).
