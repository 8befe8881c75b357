# Uploads that overlap

**The problem.** A key's dates never go back, and a sync goes by size and date. So if an older upload ends last and replaces a newer one, no later sync mends the key ([tools-1](bugs/tools-1.md)).
Completions got a final 400 for that, also in versioned buckets ([S6](bugs/S6.md)). Single puts didn't, since that failed 61 of 200 puts to a busy key.

**The rule.** The upload that began last is current, and both get 200. The older one takes effect just before the write that passed it. That write began, and so was committed, within the older upload's call,
so the history is linearizable, and no reader could have seen the older value. [`Ending::place`](../crates/protocol/src/catalog/overlap.rs) decides it, as a pure function.

S6's page called this impossible, because `aws s3 mv` deletes its file after a 200. That was wrong: had `mv` ended a second sooner, the later put would have replaced its object just the same.

## What becomes of the older upload

| design | |
| --- | --- |
| write it, and put the later value back, in one transaction | Not built. It needs no new outcome. But with versioning the later value gets a second version, which its writer doesn't know. To remove its version by ID would then undo nothing, and a legal hold or a tag would miss the current one. Without versioning it gets a new ID and a shared date, so `If-Unmodified-Since` fails for a value that hasn't changed |
| **store it under the later one** | The later value isn't touched. With versioning the older is a noncurrent version, as in S3, by an ordinary `Named`, which a replay could always put under a newer one. Otherwise it is hidden at once, by the outcome `Passed` |

- Its version's ID is just under that of the write that passed it, and it has that write's date, so a key's versions keep their dates in order. Several that one write has passed are in no order among themselves.
- Its event is `earlier_put`. With `put`, a follower who takes the last event for the key's value would be wrong.
- As a hidden version it was current for no time. So `undelete` brings it back as the last value that was overwritten, and `--since` gives what the key really showed.
- It gets its bucket's default lock.
- A mirror can add versions only at the end. One that already has the later version adds the older, and then the later again.

## When it can't go before the later write

An object records the last *overwrite*: an upload with no condition, whose beginning is known. A conditional write, a copy or a change of metadata keeps the record of the value that it replaces.

| the key's later value | the older upload |
| --- | --- |
| follows an overwrite that began later | goes before that |
| was written on a condition, which the older upload would have made false | 400 |
| came to a gateway that had just been paused, and so may be of any age ([tools-1b](bugs/tools-1b.md)) | 400 |
| was only found saved, by `put --to` or a retry | 400 |
| has been deleted, or has the same bytes | is current. It replaces no other bytes, and a tool that puts and deletes a placeholder must not cost an editor a master |

A single put gets that 400 only if its client took over a second to send it. Otherwise it is current, as before: both files then have one date, and the writers of a busy key would be refused.

## Traps that were found on the way

- **A 503 brings the bug back.** A put whose line has stalled for 8 s is overtaken, and so is one that a put of its size has passed. The SDK then sends the old bytes as the latest upload of all. So an upload's place is decided before its lateness, unless its client gave `Shardtide-Since`.
  The commands do, and so their retries say when the first try began.
- **An idle ledger makes no commits,** so two puts that are minutes apart can have one number. The ledger's clock orders those. At first only an overwrite kept that time, and the property test found a slow put that replaced a later conditional one.
- **A stale copy of the ledger may answer a put's first question,** with far too low a number. The put would then go before a write that was confirmed before it began. So the dates have to agree too.

An independent test then found three ways in which the 200 lost a master that the 400 had kept. Each has the 400 again, a test among `Refused` in tests/s3/passed_uploads.py, and a script: `scripts/repros passed-1 passed-2 passed-3`.

- **A resumed upload is a later call than its beginning.** MinIO's SDK for JavaScript takes over any unfinished upload of its key, and so does `s3cmd --continue-put`. A new master went before a draft of days earlier. Every such client lists the parts first, so a writer's `ListParts` leaves a note. The parts' dates wouldn't do: a slow draft has late parts too, and a resumed upload may need no new one.
- **rclone looks at the key after its upload.** It took the master for its own corrupted copy, deleted it, and sent the draft again. A linearizable answer was not enough for a client that assumes it is alone. It is known by its `User-Agent`.
- **A mirror's put began just now, but its bytes are old.** It passed the master that an editor was uploading at the second site. A write that brings its own date, and no beginning, is no overwrite.

An SDK's retry after a broken connection was then still a new upload, and a copy had no beginning. [one-place-for-each-write](one-place-for-each-write.md) has what came after.

**Tests.** `overlapping_writes_are_linearizable_and_none_replaces_one_that_began_later` draws 300 histories of five writers for each database, and searches each for an order.
`the_upload_that_began_last_wins` has versions, locks, events, `undelete` and pauses. The rebuild's property test draws passed uploads too.

**Refusals.** [count_refusals.py](../crates/shardtide/tests/s3/count_refusals.py) ran boto3, the AWS CLI, rclone, mc and s5cmd on their defaults, once on 8a78b3d5 and once with all this. Each made 68 calls: on a busy key, after lost answers, and with a slow clock. None got a 503 from either.

**Cost.** About 45 bytes for each object. No read or round trip more.
