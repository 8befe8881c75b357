# usage-8: `undelete` exits with 0 for a deleted file that is lost

**Found by** an independent test of the clients and connectors. It is open.

**How it showed.** A file was deleted, and then half the nodes lost their disks. `undelete` marked its line as `LOST`, but said "Brought back 1 object" and exited with 0. A `GET` got 503. A script takes the recovery for whole.

**The promise.** The [changelog](../../CHANGELOG.md): `undelete` exits with 75 if a version is lost.

**Cause.** A lost version rightly gets its name back if the key has no object. But `Command::run` in `crates/shardtide/src/undelete.rs` notes a failure only for those that are kept out.

**Suggested fix.** Bring the name back as now, then name the key on standard error and exit with 75.

**Test.** [The script](../../tests/regression/versions/undelete-exits-0-for-a-deleted-file-that-is-lost.py).
