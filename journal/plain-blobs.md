# The blobs from before encryption

**The problem.** An upgraded archive has 40 PB that are plain. Nothing said how much, an upload of the same bytes was dropped in favour of the plain copy, and so S3's `AES256` couldn't be promised of any object.

## Counting them

The ledger has a row for each *lease* with live plain stripes, and their bytes on disk. One statement fills that table from `leases` when the version rises to 13, since all is plain then.
From there on it changes only where a stripe becomes live or stops being so. A scan, a catch-up and an expiry all pass through those two functions, so none needed code of its own. An encrypted stripe writes nothing.

| lost | why |
| --- | --- |
| One number in a document, as [first planned](encryption.md) | It misses unfinished uploads and shared stripes, so a last pass had to correct it. And it can't say where the plain blobs are, so each pass would look up a billion. |
| A column of `leases` for the encrypted bytes | It needs no filling, and was the neatest. But a migration may only add tables. |
| A table of the encrypted bytes | Every upload would write to it, for ever. |

A backup from before the upgrade takes a scan, which counts anew. That keeps a spare plain copy as it does an unfinished upload, so it counts until `abandon-after`.
The filling holds the ledger's lock for a row of each lease, which is up to a million in the archive. That statement alone took PostgreSQL 3.0 s for a million made-up leases, on tmpfs and with no standby. A transaction may take 5 s, and up to 15 once one has failed. SQLite was not timed.

## The rewrite

It is a setting, so it has its command, route, event and row in the record of edits already, survives a rebuild, and can be turned off. It is off until asked for: it reads and writes the whole archive.

A gateway takes a lease, and has it until its session ends. It uploads anew each blob whose *last* plain stripe lies there, so no two gateways take one blob. The first might be shared after a rebuild, and have no owner.
A lease that still has plain bytes is given out again after a second, and then twice as late each time: every try at a damaged master leaves most of a copy to be deleted.

| trap | rule |
| --- | --- |
| It revives a blob that was deleted meanwhile | Its commit adds no hold and ends no grace, and does nothing unless the blob has the very stripes that were read. |
| It replaces a blob by other bytes | The read is checked against the ID, and so is the upload. |
| It replaces a safe copy by a weak one | The nodes must say that n − f shards have each new stripe, and the fleet must be within f at the commit. |
| It resets the date of the certificate | An encrypted copy that replaces a plain one keeps that date, wherever that happens: in a rewrite, an upload or a catch-up. A scan keeps its backup's. |
| It drops stripes under readers | They stay for `delete-after`, and a download turns to the newer copy. But it inherits [sexton-2](bugs/sexton-2.md). |
| It is lost with the ledger | It is a row of the record of edits, as any replacement. A scan that finds both copies takes the encrypted one, if that has its quorum. |

**The pace.** Gateways share what has the node with the most shards store at the repair rate. They divide it by the ledger's count of sessions, and not of those at work, which would be stale for the whole of a lease.
A change has that rate to itself, so a blob that one interrupts is begun again later. Each gateway does one blob at a time. At 1 GB/s, 20 gateways would take 23 days between changes for 40 PB; **no large rewrite has been run.**

It protects no stripe under an old *key*. That needs the same count by key.

## S3

`AES256` is reported of an object only if all its stripes are encrypted. That costs a HEAD a lookup, so the fleet has a flag for when nothing is plain, which a new cluster has from its start.
The header is refused before the upgrade is finished, and on a copy of a plain object, which would share its bytes.

## Disks

A member is *unreadable* if it first joined while that flag was up, has always had a secret of its own, and nothing plain has turned up since. New holders get the record of edits from the coordinators, which encrypt it, so old pages don't count.

A marker in each node's directory would have outlived the ledger, and known a disk that changes its name. It would also have put a sync before a node's first plain write, in the store's hottest path.
The ledger's flag errs only to the safe side, but for that renamed disk. A rebuild with no backup forgets it, and names every node.

## In release 0.3

- The metric is `shardtide_plain_bytes`. S3 reports `AES256` of each object that is encrypted.
- Gateways rewrite it within the repair rate. They wait during a change, and from 5 points under the fill that stops uploads. Holds, dates and certificates stay valid, and old copies take space for `delete-after`.
- `nodes --readable` lists the disks to erase. Freed blocks stay readable. So a node is listed if it joined while anything was plain, or ever had the join secret. A rebuild with no backup lists them all. A disk that was wiped and has joined under another name is not recognised.
