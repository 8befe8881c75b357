# r2-again-7: changes of a key's tags keep `put --to` out

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** A job tags an object ten times a second. `put --to` of six bytes to that key, from 150 ms away, gets 503 at every try until the job stops, 30 s later. On a807bacb it takes a second.

**The promise.** A far writer of a busy key doesn't starve ([order-of-edits](../order-of-edits.md)).

**Cause.** `Subjects::replace` (`protocol/src/catalog/order.rs`) now lets a change of tags or locks overtake a put. A command sends `Shardtide-Since`, for which `ConflictRetries::order` (`client/src/order.rs`) gives no leeway.
So every try fails if the tags change within the time that it takes. By reading, so does a completion on which its gateway works for over 8 s.

**Fix.** From its third try, a put of other bytes passes changes of tags and locks, unless it has been on its way for over 3.2 s. Its ID still keeps it out once its call has been answered. A put whose every try takes longer than that is still kept out: it can't be told from one that was held up ([undo-9](undo-9.md)).

**Test.** [changes-of-a-keys-tags-keep-put-to-out.py](../../tests/regression/retries/changes-of-a-keys-tags-keep-put-to-out.py).

**Cost.** None.
