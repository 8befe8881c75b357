# edges-6: an escape that isn't UTF-8 names another key

**Found by** an independent test of the clients and connectors.

**How it showed.** `DELETE /v1/buckets/reels/object?key=caf%E9` got 204, and deleted the key that has U+FFFD in that place. `x-amz-tagging: place=caf%E9` got 200, and stored U+FFFD. It is minor: it takes a client that escapes in Latin-1.

**The promise.** Promise 20, and [s3.md](../../docs/s3.md#what-is-supported): an edit does what it says, and tags are stored with an object.

**Cause.** `form_urlencoded` replaces such bytes. It is behind axum's `Query` in `crates/gateway/src/objects.rs`, `asked` in `crates/s3/src/tagging.rs`, and `parameters` in `crates/s3/src/terms.rs`.

**Fix.** A query or an `x-amz-tagging` that isn't UTF-8 once it is unescaped gets 400.

**Test.** `test_an_escape_that_is_not_utf_8_names_no_other_key`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [the script](../../tests/regression/s3/escapes-that-are-not-utf-8-name-another-key.py).
