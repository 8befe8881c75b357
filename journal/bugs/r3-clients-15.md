# r3-clients-15: the retry of an older `put --to` replaced a later conditional write

**Found by** an independent test.

**How it showed.** A line stalled for 3 s, and a master was saved with `If-Match`. The draft got 503, and its retry replaced the master.

**Cause.** Only a long upload is refused for a later value that it can't go before. The retry was brief, though it said when its first try began.

**Fix.** An upload is long if over a second has passed since its first known try. However brief it is, it replaces no value that began over 2 s after it. `If-Match: *` names no value, so it no longer exempts a put.

**Tests.** `each_kind_of_write_has_one_place`. [The model clients](../one-place-for-each-write.md#the-generated-test) find it in 0.3.0.

**Cost.** Such a retry gets 400, and so does a put that the cluster has kept waiting, if a copy or a conditional write came over 2 s after it.
