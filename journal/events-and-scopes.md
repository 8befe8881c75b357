# Events, and tokens with limits

**The problem.** A token that was meant for one project deleted another's bucket, and no log had a line about it. Coordinators logged only operators' commands, in a log that drops lines.

## Events

| option | why, or why not |
| --- | --- |
| read the rows of `edits` | they last 31 days, have no index by token or bucket, and most commands have no outcome |
| a table of its own, and nothing else | it would be lost with the ledger |
| a token's name beside each outcome, and events derived in a replay | a replay meets later values, so it can't tell what a deletion removed |
| **whole events in the row, copied to a table** | chosen. The row goes to the nodes anyway, and the table's rows share one statement of the same commit. A key is in the row twice |

The design had a reader stop at the last saved row. A command such as `maintenance` would then not show until somebody's next upload. So the gateway that reads has the nodes store what is unsaved, and then answers.

It also had a reader start anew after a rebuild, which would transcode a year's masters again. A cursor is a row's ID and an index, which a rebuild keeps. Only a second copy of the ledger can put rows behind a cursor,
and within f at most one of two copies confirms anything.

A prefix has no index: a page searches 20,000 of the bucket's events. An index by key would cost every upload a random write.

The access log has a thread and a bounded queue, since an append can wait for the file system's journal. It loses its last 20 ms in a crash.

## Limits

| question | answer, and what lost |
| --- | --- |
| How does an older program fail closed? | A limited grant is a new variant where the role was, so it can decode neither `Access` nor the row. The ledger's version alone would not stop an old `ledger rebuild` with no backup |
| When do expired tokens go? | When the next is made, if the gateway's and the coordinator's clocks agree. A sweep would change the view every 14 s, with 3,000 tokens of 12 h |
| Who checks expiry? | Gateways, by the middle of three clocks. A coordinator has only its own, and a fast one would refuse good tokens. So an edit that has left its gateway may land just after the expiry |
| How does `add` not overwrite? | The ledger goes by the role, and the edit counts as conditional, so a rebuild judges it again. That costs such a put the extra round of any conditional one. A plain `If-None-Match` would fail the retry of a put that had worked |
| A listing above a token's prefix? | 403. A filtered one would have a sync delete what it doesn't show |
| A blob outside the scope? | 403, whether or not it exists. 404 is only for a blob that was never certified |

Left open: a scoped token [can tell](bugs/scopes-1.md) that the cluster had the bytes which it uploads.

## An independent check

It found no way for a token to read or change content beyond its role and scope. It found these, which are fixed.

| what | fix, and what lost |
| --- | --- |
| An operator could give `epoch advance --trust-ledger`, which overrules the guard against a restored ledger | It takes an admin |
| A scope showed the events of an earlier bucket of its name, and the holds of an earlier token of its own | An event has its bucket's date, and a scoped grant the cursor at which it was made. To show only the present bucket would have a follower miss the last deletions of one that it had followed. To compare dates would rest on two clocks |
| A page of hidden versions could end with a key of an earlier bucket in `next` | A scoped token's page goes on to a version of its own, so that request takes as long as the earlier bucket's versions take to list |
| For a scoped token `status` was silent about losses, and the console could call the data safe | `status` has a warning with no names, and the console gives no verdict |
| Anybody could put a terminal's control character, U+009B, into the access log by a path | Paths are logged with all but ASCII escaped |

## Figures

`scripts/measure-access`, in the dev profile, on SQLite and 10 nodes with a disk in memory. The machine's 32 cores had a load of 150 to 320 from other work, so these are upper bounds, from one run.

| `shardtide events`, among 100,003 | lines | three runs |
| --- | --- | --- |
| `--json` | 100,003 | 9.9, 13.6, 11.3 s |
| one key's prefix | 25 | 0.62, 0.19, 0.24 s |
| `--by` a token that did nothing | 0 | 0.03, 0.03, 0.02 s |
| `--since 0s` | 0 | 0.05, 0.03, 0.04 s |

An event with a key of 11 bytes took 294 bytes there, with its indexes. At 400 uploads a minute, 400 days are at least 68 GB.

| median of 200, in ms | admin, 1 scoped token | admin, 3,000 | scoped, 1 | scoped, 3,000 |
| --- | --- | --- | --- | --- |
| read by ID | 4.0 | 4.0 | 16.6 | 15.4 |
| S3 get | 24.6 | 22.8 | 23.6 | 22.2 |
| S3 put | 148 | 128 | 142 | 133 |

Making a token took 66 ms at first, and 74 ms at last. A scoped read by ID takes a transaction and a query, and nothing caches its answer. Upload p99 and peak throughput were not compared.

## Events and the ledger's size

`a_blob_of_900_mb_takes_at_most_4_kb` failed with events in its sum: 4,300 bytes for its blob of 55 stripes. Events expire, as the record of edits does, so the test now bounds them apart, at 500 bytes each.
The limit on what is kept for good is unchanged, but the total that the test allows has grown by those 500. No smaller event was tried.

## Scopes in release 0.2

An `add` token's put of the very bytes and metadata that a key has succeeds and changes nothing, so it can retry.

**A scope** is a bucket's whole name, or that and a prefix of its keys: `reels/day-1` covers `day-10` too, so end a folder with `/`. The first three roles can have up to 100. With none, a token covers every bucket and every blob. With some:

- Anything outside them gets 403, a copy's source too. A listing, `events`, `fixity` and `undelete` need a prefix within one.
- It lists only its own buckets. Making, deleting or undeleting one takes the whole bucket as a scope.
- It can upload by ID, and reaches a blob by ID only if it holds it, or covers one of its names. So it can't `restore` its own `rm`, and those reads need the ledger.
- Its `status` has no warning but that some blobs are lost, and doesn't name those. If it uploads bytes that the cluster had, it [can tell that](bugs/scopes-1.md).

## The records in release 0.3

- From before it was made or last gained a scope, a scoped token sees only the events of buckets that exist, and none of an earlier bucket or token of the same name.
- Each hold that is dropped has a `drop_hold`, and an `rm --all` that finds none is a `command`. In a suspended bucket, a put or a delete that removes a noncurrent `null` version, or a `null` marker, has a `delete_version` before its own event. Without versioning, a removal by a version's ID is a `delete`.
- With `--post`, a deletion is `ObjectRemoved:Delete` even if it leaves a marker. `--follow` asks twice a second, and waits through any outage.
- Events are shown once nodes have stored them, so `events` gets 503 whenever a listing would.
- Events and cursors outlast a [`ledger rebuild`](../docs/ledger.md), which leaves a `command` event with its `--abandon` flags. With no backup, only the last 30 days do, and `--abandon-edits` loses the events of the edits that it gives up. If two copies of the ledger ran at once, an edit that got 503 then may have an event and no effect, or one before your cursor.
- Allow 70 to 150 GB of events for 400 uploads a minute.
- A read by ID has up to 10 of the blob's names. A link's use has the link's ID and its maker's name, but a download on the editors' page is its user's own.
- A gateway writes each, encrypted, to the folder beside its `--coordinators-file`, and saves them every 30 s, and before its own search. No read waits for that.
- A gateway keeps up to 1 GiB of unsaved reads. It can't read those from before a change of the join secret. `--json` shows a gap as `{"gap": …}`.
- In the access log, `by` is null unless the request showed a valid token, `operation` unless it is S3's, and `status` if the client left first. `request_bytes` is the length that the request declared. The query is left out, since it may hold a signature. A link's line also has `link`, a copy's has `copy_source`, and `key` gives a key that is in a form or a query. Both are percent-encoded.
- The log drops lines once it is 8,192 behind.

| field of `--json` | |
| --- | --- |
| `cursor` | for `--after`. Cursors sort as text, in the order in which the events took effect |
| `at`, `by` | the time, and the token's name. `by` is null for the join secret, and for a lifecycle rule |
| `what` | `put` (also a copy, or a completed upload), `earlier_put` (an upload that [a later one has passed](../docs/s3.md#uploads-that-overlap), which leaves the key as it is), `delete`, `undelete`, `delete_version`, `tag`, `lock`, `create_bucket`, `configure_bucket`, `delete_bucket`, `hold` (also an upload by ID), `drop_hold`, `grant`, `revoke` or `command` |
| `bucket`, `key`, `size`, `version` | of the object |
| `bucket_created` | tells the bucket from others that have had its name |
| `id`, `replaced` | the blob's content ID, and that of the blob that a put overwrote |
| `is_copy` | the put has sent no bytes: it is a copy, a rename, new metadata, or a `put` of what the cluster had |
| `holder` | whose hold was dropped. A scoped token sees the events of its own holds, whoever drops them |
| `command` | much as it was typed, or the new setting or lock, also a put's |
| `request`, `address` | the request's ID, and for an admin or an auditor [its client's address](../docs/events.md#who-fetched-it) |
