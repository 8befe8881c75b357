# copy-3: `fsck`, `fixity` and `get -r` miss a file whose rename is undone by its versions

**Found by** an independent test of the fixes to the mirror and the commands.

**How it shows.** In a bucket with versioning, a rename is undone during the walk: the old key's marker is removed, and then the new key's version. Each command exits with 0 without the master. This is [sites-6](sites-6.md) by another route.

**The promise.** docs/moving.md: "An object that is renamed meanwhile is fetched under one of its names, or the command exits with 75." A walk misses nothing, or says that it may have.

**Cause.** `Walk::look_for_moves` in crates/shardtide/src/walk.rs and `list_renamed` in crates/coordinator/src/fsck/worker.rs take only `Put` and `Undelete` for an arrival. A `DeleteVersion` uncovers an older value, which its event doesn't name.

**Fix.** A copy's ETag, if it is of a kind that isn't checked, is compared with its destination's earlier values. If they clash, it gets one from its content ID.

**Test.** `false_etags::`.

**Cost.** One more call to a coordinator for each `CopyObject` of a multipart or very large object.

**Script.** [commands/walks-miss-a-file-whose-rename-is-undone-by-its-versions.py](../../tests/regression/commands/walks-miss-a-file-whose-rename-is-undone-by-its-versions.py).
