# usage-8: `undelete` exits with 0 for a deleted file that is lost

**Found by** an independent test of the clients and connectors. **Fixed.**

**How it showed.** A file was deleted, and then half the nodes lost their disks. `undelete` marked its line as `LOST`, but said "Brought back 1 object" and exited with 0. A `GET` got 503. A script takes the recovery for whole.

**The promise.** The [changelog](../../CHANGELOG.md): `undelete` exits with 75 if a version is lost.

**Cause.** A lost version rightly gets its name back if the key has no object. But `Command::run` in `crates/shardtide/src/undelete.rs` notes a failure only for those that are kept out.

**Fix.** The name still comes back. The command names the key on standard error, and exits with 75.

**Cost.** None.

**Tests.** `a_lost_version_is_not_put_over_a_readable_one`, and [the script](../../tests/regression/versions/undelete-exits-0-for-a-deleted-file-that-is-lost.py).
