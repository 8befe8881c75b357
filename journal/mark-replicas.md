# A large fleet kept its marks on 4f + 1 shards

**This was release 0.2.0's design, and it has been [given up](#given-up).**

At 1,000 nodes an upload made 2,230 calls, and 1,227 of them were for [the high-water mark](vouching.md): 227 to store it, and 1,000 to hear whether another copy of the ledger had stored one.
Two sets of 2f + 1 out of n need not meet, so the hearing had to take nearly everybody. A 404 and every S3 request took such a hearing too, and an S3 put two, which began at least 100 ms apart.

## What it did

- **An edit's hearing begins with no pause.** The pause bounds a flood of reads and denials, and those keep it: 100 µs for each node that a round asks.
- **Gateways use only the first 4f + 1 shards of volume 0,** if that spares a round half its nodes and at least 32. The arithmetic is the old one with 4f + 1 for n: store on 2f + 1, and hear all but f of the living, or after a second all but 2f.
- **There, storing is the hearing.** A node answers once it has the mark. So a round stores on all but f of the set, and its answers count for each request that came before it began.
  If it gets only 2f + 1, or an old committee is in question, or the request has nothing to store, a hearing follows as before.
- **Coordinators still count all n** for the rollback check and for deletion, since heartbeats come anyway. All but 2f of n include 2f + 1 of the set.
- **The set is in `Fleet`, and changes only at a switch.** A fleet of an earlier release has none, nor has a rebuilt one, and both use all n until their next switch.
  The old set then stays until all but 2f of its shards have the switch, dead or not. The first narrowing waits for a switch at which n − f of the old committee are alive.

The record of edits is as it was. Its rows go to holders of volume 0, all of which fetch the rest, and a rebuild reads every node.

| | calls to store and hear | |
| --- | --- | --- |
| any 2f + 1 of n, and then all | 227 + 1,000 | what small fleets keep |
| 4f + 1, and then a hearing | 227 + 401 | the fallback |
| **4f + 1, stored on all but f** | 327 | the same quota as a hearing, so it needs no new argument |
| 4f + 1, stored on 2.5f + 1 | 277 | Two such sets meet in over f. But a revocation, or a round with 2f down, stores on 2f + 1, which that meets in only f / 2. Not built |
| 4f + 1, stored on 2f + 1 while the rest are heard | 227 + 174 | The model's `HearsBeforeStoring`: one wiped disk lets both copies confirm |
| all n, stored on all but f | 926 | four times the syncs |
| 3f + 1 | | With 2f down two quorums no longer meet |

## The model

    cargo test -p protocol --test model marks:: -- --nocapture

[It](../crates/protocol/tests/model/marks.rs) has six nodes, f = 1, and two copies of the ledger, each with a real `Fleet`. A restore is the case in which one acts only after the other. Each copy stays, reorders its holders, or replaces half or all of them,
with a whole committee, a narrow set, or the switch between them. Marks are stored one node at a time, in any order. No two copies may confirm, and neither may deny what the other has confirmed.

- Within f, with a node wiped at any moment or taken for dead, both hold in all three schemes.
- Beyond f, with two or three taken for dead, or gateways that make do with all but 2f, no scheme holds in every case. So the test is that the narrow set holds wherever the whole committee does.
- It finds each of five lapses: 2f + 1 answers as a hearing, hearing before storing, skipping the old committee, narrowing with no switch, and dismissing a set that wasn't told.

**It failed the first design.** A hearing that makes do with all but 2f looked only at the new committee. That is tolerable when the old one is nearly the same nodes, but a switch can change a narrow set wholly while nobody leaves.
So an old set that is narrow, or gives way to a narrow one, is now part of every hearing until it has been told.

It leaves out the gateway's own code, two switches by one copy, a rebuild, and the coordinators' count, which is unchanged.

## What it costs

- **Beyond 2f it stops sooner.** With 2f + 1 of the set down or unable to write, certificates, revocations and deletions get 503. That took n − 2f before.
- **A set that has lost 2f + 1 shards is not given up unasked.** They could return and vouch for a ledger from before the switch, which is [A3](bugs/A3.md) at a quarter of its threshold. Uploads and S3 requests wait for them, or for `--trust-ledger`.
- **A disk of the set has a mark in 82% of rounds,** where each of volume 0 had one in 23%. That is 0.82 syncs a round against 1.14, and only because a mark now takes one sync and not five.
  A round also waits for three quarters of the set, where it took the idlest fifth of the volume.

## Measured

1,000 nodes, the grid and tmpfs, one request at a time. It is one run of each, with one program, on 32 cores that had a load of over 200, and from when a mark still took five syncs.
So the times are only a hint, and the puts' figures are mostly noise. The calls to nodes are by arithmetic.

| whole committee → narrow set | calls | packets | CPU, ms | p50, ms |
| --- | --- | --- | --- | --- |
| put, 1 MB | 2,227 → 1,327 | 4,751 → 2,421 | 647 → 517 | 376 → 402 |
| a 404 | 1,000 → 401 | 2,899 → 954 | 154 → 53 | 143 → 50 |
| S3 put, 1 MB | 3,227 → 1,728 | 6,356 → 5,684 | 570 → 633 | 745 → 545 |
| S3 `HEAD` | 1,000 → 401 | 2,337 → 902 | 116 → 38 | 153 → 56 |
| S3 delete | 2,227 → 728 | 4,120 → 990 | 343 → 93 | 390 → 143 |

Two changes are in both columns, and spare no call. Neither was timed by itself. Without the pause, an edit that soon follows a hearing waits up to 100 ms less.
And an S3 put's first hearing runs while its last stripe is saved, which takes it out of the series.

Small fleets keep the whole committee, so few tests have a narrow set. Once, with every fleet narrowed that has over 4f + 1 shards, the cluster tests of restores, rebuilds, late edits and stored clusters were run, and 80 seeds.
Two tests failed, which replace five dead nodes of ten and expect uploads to go on unasked: that is the cost above. Seed 68 failed, on garbage after a flood and a restore, as it did on main. 60 more, with edits of names and one sync for a mark, passed.

## Not done

All of this has [since been done](three-rounds.md).

After its quorum an upload still takes five rounds: `GetStamp`, `CommitBlob`, `GetUnsaved`, `StoreMark` and `Attest`. Only one goes to the nodes, where two did, or three for S3.

- **The unsaved rows in `CommitBlob`'s answer.** A transaction's own row is written as it ends, so the coordinator would need a second one all the same. And it would make that for each upload, where a gateway makes one for each round.
- **One stamp.** The second is answered from a coordinator's memory. An earlier one would have more edits begin again.
- **Marks in the `Put`s' answers** would spare an S3 put 401 calls. But of 2,000 nodes a stripe reaches only half of the set, and the rest would be asked for each upload, and not in a shared round.
- **The check of earlier stripes in the last `Put`'s answer** would spare a blob of several stripes 1,000 calls. It was not tried.

## An independent test

On 40 to 45 real nodes with f = 1, one run each: 2f of the set frozen and then dead, restores with old and wiped disks, superseded switches, two ledgers, and an upgrade from b7cba580 that was killed in mid-switch.
None gave a false 404, a loss or a stall. It did not try PostgreSQL, power cuts or full disks.

Both of its finds took 2f + 1 shards that were alive and couldn't write. The first narrowing counted them as able to store the switch, so uploads and S3 reads stopped once they were switched off. And `status` didn't name `--trust-ledger`.
Both now count the nodes that can store a mark. A set that is already narrow still waits for an operator in that state, where b7cba580 recovered by itself.

## Given up

The second cost above broke promise 8: [stripes-5](bugs/stripes-5.md).

| | |
| --- | --- |
| Dismiss a dead set once 2f + 1 shards outside it have the switch | A backup's gateway asks none of those. The model's `DismissesUntold` has the run |
| Take `retire` for the operator's word | The same hole, and a change that replaces dead nodes by itself would still wait |
| Hear all n only when the set is short | It isn't short if all of it was away, and has returned |
| A wider set | It moves the threshold. Whichever nodes suffice for a hearing can be lost together, and then uploads must either wait or risk [A3](bugs/A3.md) |
| **Always hear all n** | A3 takes n − 2f shards again, and a round that both stores and hears is gone, with the marks in a put's answers and a hearing's reserve |

What makes the way back safe is that storing and hearing can be widened at different times. All but 2f of n include 2f + 1 of the set, and a quorum of the set is a quorum of n.

- **A new gateway always hears all n,** whatever its ledger says. So it is safe on any backup, also one that has a narrow set.
- **It stores within the set** while there is one, so that a gateway of 0.2.0 hears its marks.
- **A new coordinator's switch ends the set,** as 0.2.0 did for a fleet that had shrunk: 2f + 1 of it must note that. The witnesses are the whole old committee. If 0.2.0 comes back, it narrows again by its own rules.
- **`upgrade --finish` ends it at once,** since no gateway of 0.2.0 runs any more. An old set that is still awaited becomes the whole of its committee, which the previous holders give.
  Merely dropping it would leave no shard of that committee bound to know of the switch.

The first version still had new gateways hear an old set that was awaited. The model passed, but on real processes `upgrade --finish` needed a hearing, and so waited for the set that it was to end.

The model has each copy of the ledger in each stage of that roll, with 0.2.0's rules beside the real `Fleet`'s.

By the arithmetic at the top, an upload on 1,000 nodes makes 2,227 calls again where it made 1,327, and a 404 or an S3 read 1,000 where it made 327. Rounds are shared under load. A mark is synced on 227 nodes, not 327.
