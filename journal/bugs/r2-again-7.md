# r2-again-7: changes of a key's tags keep `put --to` out

**Found by** an independent test of the order of edits, on f0fe6601. It came with the fixes of the order of edits: a807bacb doesn't have it.

**How it shows.** A job tags an object ten times a second. `put --to` of six bytes to that key, from 150 ms away, gets 503 at every try until the job stops, 30 s later. On a807bacb it takes a second.

**The promise.** A far writer of a busy key doesn't starve ([order-of-edits](../order-of-edits.md)).

**Cause.** `Subjects::replace` (`protocol/src/catalog/order.rs`) now lets a change of tags or locks overtake a put. A command sends `Shardtide-Since`, for which `ConflictRetries::order` (`client/src/order.rs`) gives no leeway.
So every try fails if the tags change within the time that it takes. By reading, so does a completion on which its gateway works for over 8 s.

**Fix.** The put passes nothing. Once tags or locks have got a put or a delete refused, further changes of them [wait](../../crates/coordinator/src/right_of_way.rs) for its next try, for 4 s at most. They then begin again, on the new object.

The first fix let a third try pass the tags and locks of its last 3.2 s. That weakened promise 20, left `rm` starving, and is undone. To carry the later tags over to the new object was weighed too: it would mark other bytes as approved.

A command whose every try takes over 3 s can still be kept out by tags that never rest, as it always could by puts. It can't be told from one that was held up ([undo-9](undo-9.md)).

**Test.** `Tags`, in [late_tries.py](../../crates/shardtide/tests/s3/late_tries.py), and [changes-of-a-keys-tags-keep-put-to-out.py](../../tests/regression/retries/changes-of-a-keys-tags-keep-put-to-out.py).

**Cost.** A change of tags or locks reads up to two more notes. It takes up to 4 s longer if it follows such a refusal, also when that client never tries again. By reading, two taggers that share a token and have both waited can then meet [late-1](late-1.md).
