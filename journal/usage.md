# Usage and quotas

**The problem.** No figure said whose the bytes were. Summing 101,200 keys took a client 2 to 17 s, and missed hidden versions and blobs with no name. One token that was scoped to a folder filled a small cluster.

## Counting

The floor is one row written for each account that a transaction touches, with no round trip of its own.

| option | |
| --- | --- |
| count outcomes | a replay repeats them |
| triggers | a migration may only add tables, and a size is inside an encoded body |
| a row of charges for every object, summed by a trigger | blind writes would be right by themselves, but it doubles the rows of the largest table, under the lock |
| **charge for each row as it comes and goes, and add up at the commit** | one statement in the commit's own round trip |

The catalog's writes are mostly blind, so each needed a reason why the row is new or is there.

- `objects` and most of `kept_versions` are read first anyway.
- A hidden version counts only once it has left its key, or a versioned bucket would pay twice for a week. That happens once, so a live edit needs no read. Its last removal says whether it has, with one exception:
  a suspended bucket covers its null version and drops it by one removal. `Removal::drops_covered` marks that.
- A replay does meet such a row again, and reads it. So catching up keeps the counts, and takes no scan.
- A hold is read with the transaction's other prefetches. It has a row in `hold_charges` only if it has a group, has been dropped, or is of a lost blob whose size may yet change.
- An upload in parts has one row, so that its end needn't read 10,000 parts.

**The first count** walks the tables under the lock, 1,000 rows at a time, with a third of the lock's time at most. A change of a row counts only if the walk has passed it. A rebuild that scans, or loads a snapshot, starts the walk again:
a snapshot's pages are of different times, so no stored sum would match them. So does a merge of two histories, which can leave a version both kept and hidden. `usage` and `upload_charges` are therefore in no snapshot.
At first only a loop walked, every 10 s, and a new cluster's quotas admitted anything until it had. Setting a quota and ending a rebuild now each take a step, which is all of a small catalog.

## What a quota limits

If hidden bytes count, deleting frees nothing for a week, and users would take the quota for broken. If they don't, a loop of overwrites fills the disks. So there are two limits: the quota without them, and twice the quota with them.
An edit is refused only if it adds to a sum that would then be over. A part is judged as if the object that it will replace had gone, both before and after. With that credit only after, every part smaller than the old object would have passed for shrinking.

Empty objects take rows, so each quota limits objects too. That bounds [undo-table](bugs/undo-table.md) for whoever has a quota.

**A group's usage** could have been the sum of its members'. That reads 500 rows for an upload, counts an editor against both her projects, and moves her bytes when she moves. Instead an object is stamped with a group, as a Unix file is.
The parts of `put --to` have no name until the end. To stamp them with the token's first group would refuse an upload to one project because another was full, so whatever has no name takes any group with room.

**Quotas are kept with the tokens,** and not with a bucket's settings. A writer could shed those by making the bucket again. It also puts them in every view, so an upload with no quota reads nothing for them.

**Refusing early.** The ledger decides as it commits. An S3 put of 1 MiB or more that is under a quota also asks beforehand, beside the call that it already makes, and `put --to` asks before a large file's parts.
A `PUT` of the native API, and each part, is refused only once it has been sent.

## What it costs

An upload's transaction has one more statement, and one or two more prefetched reads, in the same two round trips. Under a bucket's quota, the first part in a transaction takes a third, since only its upload names the bucket. Dropping a hold takes one more.

With 1,000,000 objects on SQLite, in a lightly optimised build on a machine with twice as much work as cores, once each: the first count took 50 s and 17 s of processor.
Then `usage` took 25 ms, `quota set` 50 ms, `group set` and `token edit` 80 ms, and `token list` 34 ms. At that rate a billion rows take 14 hours.

**Tests.** `edits::usage` in `recovery` compares the counts with the listings, with a recount and with a ledger that has caught up, after random edits that race the first count. `quotas::` has the rest.

## In release 0.3

- A blob with no name goes to any of the token's groups that has room. A token with scopes sees its own usage, its groups', and that of whole buckets.
- A quota never refuses the retry of a saved put, or an admin's `undelete`.
- After `upgrade --finish`, and after a rebuild that scans, starts from a snapshot or merges two ledgers, what was there is counted in the background.
