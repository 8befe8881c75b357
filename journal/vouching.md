# The nodes vouch for the ledger

A ledger can go back with no sign: a virtual machine is rolled back, rows are put back by hand, or two copies take writes. It then goes on
committing, and soon passed the numbers that the nodes remembered. Certified blobs got 404, and were deleted. Only the nodes know, so now
no denial and no deletion rests on a ledger that they haven't vouched for.

## A mark has to name a history

| | |
| --- | --- |
| Skip numbers after any stall, and hear the nodes again | Ten lines. It misses a short loss and a machine that goes back with its clocks, and makes a slow ledger hold uploads. |
| A hash beside each commit number | Exact. But every number that anybody has seen needs its hash beside it: cursors, views, a coordinator's cache, the stored answers. |
| **Random steps, and a list of the recent numbers** | Every number that was already sent becomes evidence, and so does a coordinator's own cache. Another history has a given number once in 8 million times. |

Each transaction checks that the ledger lists the coordinator's last. So whatever a coordinator has checked, even against its cache, holds for its
later transactions. A check and an answer need to share only a coordinator, and not a transaction.

The list reaches 262,144 commits back from the one that the nodes have vouched for, so nothing is forgotten while they are away. An older number
raises no alarm, and isn't believed either: an upload can't be attested by it, and a node or a coordinator loads its live sets anew.

## A node keeps marks that may disagree

With only the highest, one upload on the new history would wipe out the evidence. So a node keeps each mark until a ledger is known to have it and a higher one.
Every heartbeat shows that. So does the list of 32 recent commits that a gateway gets from `Attest` and sends with its next mark, which keeps
a busy node to a few. At 128 it refuses more. A mark for each gateway would have needed their names, an order among their calls, and an end for those that have gone.

A lower mark needn't be stored. The node answers with its own, and `Attest` finds both in one ledger or stops it.

## Denials

A denial is asked for again, as a `Vouched` call, after a round to the mark replicas that began after the request came. A listing takes the round first.
Requests share rounds, and wait in the gateway. A round ends when all but f of the living have answered, so f dead or frozen nodes cost nothing.
Rounds begin 100 µs apart for each node that they ask, and 100 ms at most. In release 0.2.0 a large fleet asked [only 4f + 1 shards](mark-replicas.md).

A write's failed condition is a denial too, of the version that it names. So is the deletion of a bucket, which says that it had no key, and a list of parts or of a blob's references.

An edit that is denied is sent again under the same idempotency key. The ledger that denied it gives its stored answer, and any other decides anew.

Holding denials in the coordinator until the next heartbeats would need no new call. But it takes two or three seconds, and fills the links that uploads use.

A flood of denials waits in the gateway, and in a lane that uploads don't use (`a_flood_of_denials_keeps_no_upload_waiting_and_takes_two_decisions_for_each`).

## Names, tokens and uploads

Those take a round too, which makes do with fewer nodes if it must: see [recovery-8b](bugs/recovery-8b.md), [8c](bugs/recovery-8c.md) and [8d](bugs/recovery-8d.md).
A put to a name, a deletion and a change of retention take one before they are committed too ([6d](bugs/recovery-6d.md)), and so does calling a token wrong ([6e](bugs/recovery-6e.md)).

## Deletion

A heartbeat names the last commit that the node heard of, and all its marks. If the ledger has them, the node has vouched for that commit. A node deletes only
what a view condemned before the newest commit that enough have vouched for. An idle ledger makes one commit for that. The same count is the rollback check,
where it replaced the time at which a heartbeat was read.

A ledger that had gone back could have replaced its witnesses in one switch. So during a change the old committee must vouch too, until all but f of its
living shards have been heard after the switch. Making the finish wait for that was tried, and held a change up for dead-after when most leavers had just died.

## Measured

One client, 20 nodes and SQLite on four cores of a very busy machine, in one run each, so the tails are mostly noise. The new build is the tests' and not a release's,
and has this release's other fixes. It started on the old one's ledger and disks, with every blob.

| p50 and p99, in ms | 6b9345b | now |
| --- | --- | --- |
| a 404 | 9.9, 24 | 14.1, 65 |
| 404s back to back | 7.9, 16 | 14.0, 40 |
| an upload of 1 KB | 19.5, 34 | 36.0, 96 |

In the archive a round is up to 1,000 small calls with no disk, and a denial may wait 100 ms for the next. That, and a flood of denials, were not measured.

## What is left

- **Parts leave no mark** before they are answered. Nodes note a commit within about a second. Deletions and tokens [now do](record-of-edits.md).
