# Edits outlive the ledger

Buckets, names, holds and tokens were only in the ledger, so a restore took them back to the backup. With a nightly one that is up to 576,000 names, and a revoked
token worked again. Now the nodes keep a record of edits, and `ledger rebuild` replays it.

| | |
| --- | --- |
| A name in each blob's manifest | Misses copies, deletions and tokens, and brings back refused conditional writes. |
| Drop every token in a rebuild | A few lines, but only for tokens, and every editor needs a new one. It is what a gap now costs. |
| Archive the database's log | The operator's job, asynchronous, and not for SQLite. |
| Each gateway sends its own calls to the nodes | A replay would decide conditions anew, and an edit may rest on one whose gateway died. |
| **The ledger writes outcomes, and every answer covers all before it** | A replay needs no condition, and can be repeated. |

## The record

A transaction that edits anything adds a [row](../crates/protocol/src/edits.rs) with its outcomes, in order: this name is now this object, this hold is gone, this token's hash is revoked.
A row may also have [retirements](bugs/F1d.md).
A row names the one before it, so a gap shows. Its ID is the time, or just above the last ID if that is later, and random bits. So IDs order one history exactly, and two
by the clock. Commit numbers can't: a ledger that went back gives lower ones to later edits. The ledger keeps 31 days of its own time, always its newest row, and all that its [snapshots](catalog-snapshots.md) need.

**Before an answer.** The ledger keeps `saved`, the last row that a quorum has. A gateway's [round](../crates/client/src/high_water_mark.rs) fetches the rows above it, and sends them with the mark
to the holders of 2f + 1 shards of volume 0. `Attest` raises `saved`. An upload's answer names its commit. For other edits the gateway asks for one by the idempotency key, which
also covers a refusal such as `BucketExists`, and shows a ledger that has lost the edit meanwhile. Putting the rows in each answer would save a transaction, but 512 edits
in one would each carry all 512.

**In a change.** A holder of volume 0 [reads its copy back](../crates/node/src/edits.rs) after each switch, and fetches what it lacks from the ledger. Until then its slices of that volume are unread,
so the change waits and old copies stay, by the rule that slivers have. So each finish leaves the record on n − f shards, whatever has rotted or left. The exception is a holder with [no room](bugs/change-31.md), which counts against f. Between changes a holder fetches every 5 to 100 s.

**On a disk.** A [write](../crates/store/src/edits.rs) takes a block of its own, so a torn one harms no other. That would be 70 GB a month, so small writes go to a file of 128 KB, and are packed when it is full.
Up to 1 MB is taken ahead, and up to 256 MB [in a spare file](bugs/full-delete.md), so that deletions can be acknowledged on a disk that has filled. After that the node refuses. Reusing the oldest space would let a full fleet eat the record.
Each free block says that it is, so that one which [can't be read](bugs/last-1.md) isn't taken for free.

**Trust.** A coordinator signs each page with the certificates' key. Otherwise one node could make up a row that grants it an admin's token. A rebuild believes the keys of the backup and of the
join secrets that it is given. A MAC would not outlast a change of the secret. Nodes take pages from no other node.

## The rebuild

The ledger notes the last row under a commit that the nodes have [vouched](vouching.md) for. No acknowledged row up to that is missing, even in a backup of a ledger that had gone back.
So the rebuild [collects](../crates/recovery/src/edits.rs) every later row from every node, before it changes anything. A row whose predecessor is nowhere is a gap. So is a backup from before the record began. A gap is never closed, so a later rebuild from the same backup meets it too.

It [replays](../crates/ledger/src/recovery/replay.rs) those rows and the ledger's own, by ID, before pruning. It always begins at the same row, so a second run, or one that starts over, comes to the same.
Two histories were merged by that order alone, until [attestations](two-ledgers.md): the later edit of a key stands, a revocation always wins, and a name keeps its bucket. A name whose blob is gone is pruned and listed, and [keeps no bucket](bugs/recovery-6b.md).
The rows join the ledger's record, and the holders fetch all of it anew.

## Cost

An upload takes one more transaction, and one more sync on each mark replica. Any other edit takes three more transactions and a round to the nodes. Both are shared under load.
One S3 client, 20 nodes and SQLite on five cores of a very busy machine, in one run of 100 each. The build before is f9ad484's release, and the one after is the tests'. It started on the other's ledger and disks.

| p50 and p99, in ms | before | after |
| --- | --- | --- |
| a tiny put | 32, 66 | 45, 94 |
| a deletion | 6, 16 | 26, 53 |

By arithmetic, at 576,000 edits a day and 300 bytes each: 5 GB in the ledger. A holder of volume 0 has about 20 GB, since it gets most rows twice and writes each frame twice. It reads those after
each switch and start, and a new holder fetches 5 GB from the ledger, for which the [bound](../docs/guarantees.md#changing-the-fleet) allows. Nodes report their copies' sizes. A rebuild reads every holder's copy, receives 0.3 TB for each day of the backup's age,
and keeps 50 bytes in memory for each row since. None of that was run at size.

Deleting, and changing buckets, tokens or retention, now get 503 unless the holders of 2f + 1 shards can write, and [n − 2f can be heard](bugs/recovery-8d.md). They take effect all the same, but [a deletion, a change of retention](bugs/recovery-6d.md) or [a new token](bugs/recovery-6e.md) only if those can be heard. Names and metadata are on the nodes' disks, for a month after a node has left too.

## What is left

- **An edit that got 503 or no answer may stand or not,** even if a reader saw it.
- **Edits before the first committee** reach the nodes when they first fetch. So does a [token made with the join secret](bugs/first-token.md) while too few are up, which says so.
- **With more than 2f shards of volume 0 given up,** the last rows may be missing with no gap to show it.
- **Two histories are ordered by their coordinators' clocks** in the [few cases](bugs/recovery-8d.md) in which both confirm edits.
- **`status` doesn't show how far back the record reaches.**
- If edits are missing, blobs come back with [the hold `(rebuilt)`](bugs/rebuilt-hold.md), which no replay drops. Unfinished multipart uploads are lost.

## When edits are refused in release 0.2

[ledger.md](../docs/ledger.md) covers its failover, its backups, and rebuilding it from the nodes. **Back it up every week, and never let the last backup get 30 days old:** the nodes keep 30 days of edits to names, holds and tokens.
Such an edit gets 503 while the holders of fewer than 2f + 1 shards can write (in a large fleet, of [a set of 4f + 1](mark-replicas.md)), and all but a revocation also while over 2f are down. It may have taken effect even so, and a revocation has, but it may not outlive the ledger until it is repeated.
