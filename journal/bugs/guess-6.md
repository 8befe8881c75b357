# guess-6: a heartbeat file stalls the mirror

**Found by** an independent test of the fixes to `undelete` and the mirror. **Fixed.** It came with the fix of [usage-7](usage-7.md); 6417779f doesn't have it.

**How it showed.** A job kept writing the same bytes to one key of a versioned bucket, faster than the mirror could list that key's versions. A run copied none of them, and stalled on that key.

**The promise.** [moving.md](../../docs/moving.md#a-second-site): a run copies what the original had when it began.

**Cause.** `may_lack_newest` in `crates/shardtide/src/mirror/key.rs` takes a newest version whose bytes the copy has for a sign that the key has gone back. Any later write then counts as a conflict, and ten in a row take about a minute.

**Fix.** The second listing is believed if it has the version that the key showed just before it, or a later one.

To look again only if the original is on 0.2.0 was tried first. But during a rolling upgrade one gateway may tell its release, and another give the listing.

**Cost.** Such a key is listed twice.

**Tests.** `test_a_key_that_gets_the_same_bytes_after_every_listing_is_copied`, and [the script](../../tests/regression/mirror/a-heartbeat-file-stalls-the-mirror.py).
