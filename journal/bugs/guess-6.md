# guess-6: a heartbeat file stalls the mirror

**Found by** an independent test of the fixes to `undelete` and the mirror. It is open. It came with the fix of [usage-7](usage-7.md); 6417779f doesn't have it.

**How it showed.** A job kept writing the same bytes to one key of a versioned bucket, faster than the mirror could list that key's versions. A run copied none of them, and stalled on that key.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): a run copies what the original had when it began.

**Cause.** `may_lack_newest` in `crates/shardtide/src/mirror/key.rs` takes a newest version whose bytes the copy has for a sign that the key has gone back. Any later write then counts as a conflict, and ten in a row take about a minute.

**Suggested fix.** Look again only for an original on 0.2.0, and only if the newest version is no newer than at the last look.

**Test.** [The script](../../tests/regression/mirror/a-heartbeat-file-stalls-the-mirror.py).
