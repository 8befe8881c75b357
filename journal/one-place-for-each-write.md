# One place for each write

**The problem.** [The upload that began last wins](overlapping-uploads.md), but only first tries of puts and uploads in parts had a beginning. Independent tests lost a master by six routes, and each was a write with no beginning, or the wrong one.

**The rule.** Every write has a beginning, and [`Ending::place`](../crates/protocol/src/catalog/overlap.rs) compares two. Its test is the table of cases.

| write | begins with | bug |
| --- | --- | --- |
| a put or a form | its first byte | |
| an upload in parts, copied or not | its creation | [r3-clients-14](bugs/r3-clients-14.md) |
| a copy, an undelete, the removal of the newest marker | its commit | the same |
| a change of metadata | what the key had | |
| a command's retry | `Shardtide-Began` | [r3-clients-15](bugs/r3-clients-15.md) |
| an SDK's retry of a put or a copy | its first try, which the ledger has noted | [suspect-2](bugs/suspect-2.md) |
| one whose signature is over 2 s old | perhaps that date, so it is [asked to try again](bugs/late-call.md) | late-call |

## Designs that lost

None of these was built.

| design | why not |
| --- | --- |
| No edit displaces one that arrived after it was sent | It locks slow clocks out ([detour-2](bugs/detour-2.md)), refuses puts that the cluster has kept waiting, and brings [S6](bugs/S6.md) back |
| Note a first try only once it has lasted half a second, or broken | It spares small puts a row. But a gateway that dies, or has lost the ledger, notes nothing, and those are the faults that cause retries |
| Have the commit look the first try up | The gateway already moves a command's retry back, and dates it. To answer `StartTry` with the beginning uses that same code |
| Let an older copy go before a later put | It would take effect before it had read its source |
| Date a held-up call by its retry's signature, and put it before the master | An SDK that corrects its clock between two tries would have a new write vanish with 200 |

## The generated test

[model_clients.py](../crates/shardtide/tests/s3/model_clients.py) plays every pair of eight kinds of write and six faults of a proxy, and draws the client, its clock, the bucket and one of nine later writes. It leaves out only what `is_promised` lists, which no server can tell from a new call.

| program | histories that undid the later write, of 105 with the seed 1 |
| --- | --- |
| 0.3.0 | 45 |
| the first build of these fixes | 12 |
| now | 0 |

Of those 12, four were undeletes, which had not been given a beginning yet. Six were a wrong guess: that a write with any condition needs no other protection. `If-Match: *` names no value.
Two were a slow clock's deletion whose three quick tries were all refused, since no refusal was delayed yet. Its fourth came after the master, and deleted it. **That route is left:** a deletion's retry after a 503 counts from its own arrival, unless the first try's signature shows it to be old.

## The judge

Three of its excuses were too wide, and [each](../crates/testkit/src/judge/rivals.rs) now has a doctored history that fails:

- Any put that ended later, or was never answered, excused a confirmed completion that never showed. Now it takes a plain put that overlaps the upload, and the name must have the value of such a write.
- Any fault of a rival's gateway excused a slow put's 400. Now it takes one that ended at most 15 s before the rival came.
- Any put of over a second could bring its blob back with no name. Now it takes a write that overlaps it.

It is wider in one place, as the product is: a copy may refuse an older upload.

## Refusals

[count_refusals.py](../crates/shardtide/tests/s3/count_refusals.py), one run of each case, on four busy cores. A cell has the 503s, and in brackets the calls that failed. "Slow" is by 30 s.

| case, and calls of each client | program | boto3 | AWS CLI | rclone | mc | s5cmd | minio-py |
| --- | --- | --- | --- | --- | --- | --- | --- |
| right clock: another's key, a hand-over, a lost answer; 12 | now | 0 | 0 | 0 | 0 | 0 | 0 |
| slow: another's key; 5 | 0.3.0 | 0 | 0 | 0 | 0 | 0 | 0 |
| | now | 5 | 5 | 0 | 5 | 5 | 30 (5) |
| slow: deletes what another keeps putting; 4 | 0.3.0 | 7 (2) | 0 | 0 | 6 | 3 | 12 (2) |
| | now | 4 | 1 | 0 | 3 | 4 | 24 (4) |
| slow: a lost answer; 3 | 0.3.0 | 0 | 0 | 0 | 0 | 0 | 15 (3) |
| | now | 0 | 0 | 0 | 3 | 3 | 15 (3) |
| slow: a lock file; 12 | now | 0 | 0 | 0 | 0 | 0 | 0 |
| | with [fourth-1b](bugs/fourth-1b.md)'s patch | 0 | 0 | 0 | 4 | 4 | 0 |
| slow: four writers of a key; 48 | now | 0 | 0 | 0 | 0 | 1 | 0 |
| | with that patch | 11 | 2 | 0 | 3 | 3 | 8 (1) |

In the last two rows 16 and 13 calls of mc ended in errors that were no refusals. A second run of the lost answer with a right clock failed one call of minio-py in three. Its retry keeps its signature, which had perhaps grown over 2 s old. That was not traced.
