# Undo

**The problem.** After an overwrite or `aws s3 rm --recursive` the bytes stayed for a week, but their names and metadata were gone at once. Two open bugs, [tools-11](bugs/tools-11.md) and [fourth-1b](bugs/fourth-1b.md),
can replace a master, and no server can prevent them.

## First, one path for edits

Every precaution was opted into, and forgetting one compiled. None of this changes what the program does for a user.

| was | is |
| --- | --- |
| `NEEDS_SAVING`, a list of the kinds that destroy, `is_conditional`, a method of its own for deleting a bucket, and a check that two routes had to remember | `Edit::class`, which has no default, and one `Client::edit` |
| `IS_BY_NAME` and `IS_LISTING`, both false by default | `Question::CLASS` |
| `About::value`, by default the same for all requests | by default none, so that no request passes for another |
| the replay's own statements for buckets and holds | `Txn::apply(Outcome)`. The replay only makes up for what the backup lacks first |
| the tables that keep a blob, named for the grace and again for pruning | `is_referenced!` |

The rebuild's first pass (`claims.rs`) still works out holds and names with statements of its own, since it may change nothing. The tokens are still recorded by comparing them at the commit, which can't be forgotten either.

The checks were shown to fail. With nothing hidden, with no deletion replayed, and with no revocation replayed, the simulator failed at seeds 1, 1 and 2 of the cases tried. With the replay's `unhide` taken out, so did the property test.

## Hidden versions

| option | why, or why not |
| --- | --- |
| keep old values in `objects`, with a flag | every listing would step over them |
| read them from the record of edits | it has no index by name, and lacks values that are older than 31 days |
| **a table of their own** | chosen. `hidden_ms` and `blob` may be NULL, which is room for S3's versions and delete markers |

A hidden version is no reference, so it adds no second grace, and claims nothing in a rebuild. Its blob's grace can't begin before its own.

**The replay.** It runs again over rows that the backup has, so it meets later values as it goes.

| option | why, or why not |
| --- | --- |
| an ID for each displacement | replaying an old put would file a newer value under it |
| the displaced value in the outcome | it about doubles the record for overwrites, and hides nothing when two histories are merged |
| **an ID for each value** | chosen. Whatever is displaced is hidden under its own ID, and a value that is named again leaves the table. The outcome has only who, when, why, and which bucket |

The price is that with no backup, a value that is older than the record is not hidden again. A replay also begins the grace anew, and may bring back a version that had expired, if its blob is still there.
Dating it by the wall clock was rejected: the days of a rebuild would count against the grace.

**Which version.** (It now goes by [what the key showed](what-a-key-showed.md).) "The last" is wrong after a token has overwritten twice, and "the first" brings back a stale draft. So it is the last one that the selected edits did not write themselves, which is why an object now records its writer.
A retry that writes the same value ranks lowest. An undelete's own overwrites are selected only by `--undo`, or running an interrupted command again would swap the finished keys back.
That let a token hide its work: an independent test rolled a master back to a draft with an undelete, and `--by` then found nothing. So `--by` also selects an undelete that displaced another token's work,
which its own runs never do. Without `--by`, the command names an undelete that it leaves alone.
The choice is a pure function in the command, over a plain listing, so a key with 100,000 versions needs no special case in a server.

**The least grace** was first drafted as a field of the retention. As a setting it gets founding, the record of edits and a rebuild with no backup for nothing.

**The alert** counts in the ledger, and not with a counter in each coordinator, so that `status` can warn without Prometheus. An hour's window was rejected: at 400 uploads a minute, overwrites of 5% would keep it firing.

## Figures

`scripts/measure-undelete`, at 67528cbe in the dev profile, on 10 nodes with a disk in memory. The machine's 32 cores had a load of 60 to 120 from other work, so these are upper bounds, from one run.

| | SQLite | PostgreSQL |
| --- | --- | --- |
| undelete of 10,000 objects, nine times, among 10,000 to 90,000 versions | 7.8 to 12.1 s | 3.8 to 7.6 s |
| listing 100 keys among 100,000 hidden versions, median of 200 | 18.1 ms | 22.9 ms |
| the same with none, taken alternately | 17.7 ms | 22.8 ms |

Round trips of the transaction that commits an upload, from PostgreSQL's log of statements, over 100 puts each:

| | b7cba580 | 67528cbe |
| --- | --- | --- |
| a new key | 2 in 99, and 4 once | 2 in 98, 3 once, and 4 once |
| an overwrite | 2 in all | 2 in 99, and 3 once |

The longer ones were not traced, and probably shared their transaction with other decisions. An overwrite or a deletion writes one more row. Upload p99 and peak throughput were not compared.

## Left open

- A page's cursor may name one key of an earlier bucket to a writer. That matters once tokens have scopes.
- Only the grace bounds the table, so a writer can grow it as fast as it can edit.
