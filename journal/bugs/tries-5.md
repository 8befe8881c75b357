# tries-5: a held-up try followed a retry that had other metadata, or other keys

**Found by** a review of [the order of edits](../order-of-edits.md).

**How it showed.** A put's retry was encrypted anew, with its nonce in its metadata. Or a batch delete was run again, and listed other keys beside the one. The first try then replaced or deleted a later master.

**Cause.** Requests were alike only with the same metadata, and the same list of keys.

**Fix.** Likeness leaves metadata out, and is noted for each key. A part is known by its size, as a put is.

**Test.** `test_nor_one_that_has_other_metadata`, `test_nor_does_a_batch_delete_follow_a_retry_with_other_keys`.

**Cost.** A batch delete reads and writes one more row for each key. [gate-11](gate-11.md)'s 503 now takes only the same size, and comes for parts too.
