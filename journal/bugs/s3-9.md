# s3-9: weak ETags, lists and `*` were misjudged, and a batch delete of an emoji was refused

**Found by** an independent test of S3.

**Seen.** A put with a weak `If-Match` was carried out, and a copy with a weak `if-none-match` too.

**Cause.** Reads, writes and batches each parsed ETags in their own way. `s3s` mistakes the range of characters that XML may refer to.

**Fix.** One parser, `Tag`. A list on a write is `NotImplemented`. A batch delete takes the [detour](clients-14.md), where such references are spelled out.

**Test.** `test_weak_tags_lists_and_stars` and `test_a_batch_delete_may_refer_to_an_emoji`, in [`test_meanings.py`](../../crates/shardtide/tests/s3/test_meanings.py).

**Cost.** None.
