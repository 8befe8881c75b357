# keel-2: `put` gives up, and never sends again the parts that are on too few shards

**Open.** An independent test found it.

**How it shows.** Over f shards die, and at most 2f, while `put` sends a large file in parts. The later parts go into a detour. The completion gets 503, "send it again, or wait for repair".
`put` repeats only the completion, and exits with 75 after about a minute. The cluster takes uploads throughout, and a second run succeeds at once, by sending every part again.

**The promise.** 6: with over f shards down, and up to 2f, uploads move to the other nodes. 8: a completion whose parts can't be used gets 409, `InvalidPart` or 503, and `put` sends them again.
The known issues admit the 503, but not that `put` can't get past it.

**Cause.** `upload` (shardtide/src/transfer/parts.rs:31) lists the parts again only after a 409. A 503 is retried inside `Upload::finish`, with the same request.

**A fix, untried.** Give that refusal a cause of its own, on which `put` goes back to `resume`. Have `list_all_parts` say which parts are weak, so that only those are sent.
Or have the gateway copy a part's weak stripes, as it does a request's own. That would help S3's clients too.

**Test.** [A script](../../tests/regression/commands/put-gives-up-and-never-resends-parts-that-are-on-too-few-shards.py). In its control only f shards die. CI leaves it out, since it takes over a minute.
