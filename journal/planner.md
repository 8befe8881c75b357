# Volumes and the planner

## The problem

1,000 shards can't use 2,000 nodes, so stripes are spread over volumes, about 16 slices a node, and
each change must say who holds every slice next. One slice moved needlessly is 3 TB at full size. The
plan must be balanced by capacity, thin in every volume, within f for each node and domain, and move
little, all at once; and a year of such plans must be as good as the first.

## The design

**Shares** divide a volume by capacity, with a node or a domain capped at f and the rest going to the
others. Domains are let off only if there are fewer than n/f, or the small ones would [stop uploads](bugs/last-3.md).

**New volumes are dealt** like cards, each node taking its share in one stretch. That gives runs of
consecutive shards, and every node and domain its share of every volume to within rounding.

**A change is a flow problem** on the table of how many shards each node holds of each volume. A
greedy pass makes the obvious moves and carries the preferences: back to a keeper, a leaver's slices
together, like for like. Then negative cycles are cancelled until none is left. A greedy pass alone
can corner itself, when the only node with room already has a shard of that volume. A solver alone
knows nothing of the preferences. Together the result is the fewest moves that meet the bounds,
which a property test checks against trying every layout of a small table.

**Leavers choose their successors in a scattered order.** In the order of their numbers, a machine's nodes all had their successors on one new machine. When it crashed, that one did
[all the rebuilding](where-time-goes.md), and was late. Now, if 40 machines of four nodes are replaced, no new machine succeeds two nodes of one. If three of 90 are, none succeeds over 33 of one.
Each leaver still has one successor, so it takes no more dials. Spreading each leaver's slices would be evener still, but every successor would then rebuild, and one that failed would keep 16 leavers from retiring.

**A node within 10% or one slice of its share is left alone.** Exact shares would shuffle slices among
the nodes that stay whenever the total capacity changed. The exception is a newcomer to a growing
fleet, which is filled to 98%: 20 nodes growing to 22 move 1.07 times the least.

**Bounds are in slices, not bytes**, so a plan doesn't change as volumes fill. Bytes choose among
equal moves, and lower the bound of a node that would pass 90% full. When volumes are added, the old
ones are balanced first, or the new nodes would get their share in empty slices.

## Measured

`cargo bench -p protocol --bench planner`, on a busy machine (a load of 45 on 32 cores). "Moved" is
over a floor that ignores thinness and domains: what must leave nodes or must reach them, whichever is
more, for all to be within 10% or one slice. "Heirs" is receivers for each leaving node.

| equal nodes | ms | moved | heirs | most of a volume on a node |
| --- | --- | --- | --- | --- |
| 20, 2 replaced | under 1 | 1.00 | 1 | 50 |
| 400, 32 replaced | 2 | 1.00 | 1 | 3 |
| 2,000, 160 replaced | 32 | 1.00 | 1 | 1 |
| 2,000, 200 leave | 78 | 1.00 | 6 | 1 |
| 2,000, doubled | 237 | 1.00 | | 1 |

52 weeks on 2,000 nodes of 32 to 144 TB in 50 racks, with 5 to 10% leaving and as many, drawn apart,
joining. Every node was within 10% or one slice in every week, and held at most 2 of a volume.

| quarter | slowest, ms | moved | in the worst week | heirs | most of a volume in a rack |
| --- | --- | --- | --- | --- | --- |
| 1 | 50 | 1.016 | 1.053 | 1.9 | 37 |
| 2 | 43 | 1.013 | 1.037 | 2.0 | 41 |
| 3 | 31 | 1.011 | 1.033 | 1.8 | 44 |
| 4 | 38 | 1.011 | 1.038 | 2.3 | 41 |

Over ten more seeds the worst week was 1.058. With exactly 10 racks each must hold f whatever its
capacity, so nodes are up to 4 times the leeway from a share by capacity alone, and a plan takes up to
370 ms.

## What failed

**A hard limit of a node's share, rounded up** (7c49124). The largest nodes' share of a volume was
about 1. When the fleet grew a little their limit fell from 2 to 1, all in the same week, which moved
**1.32** times the floor. Letting a large node keep 10% more than it may be given (dd5fd9e) passed
that year, but only moved the cliff: one seed in ten still had a week of **1.26**. Now it may keep one
shard more again, and the bound on its total takes the surplus away gradually. Nodes of ordinary size
get no such grace, since they decide how many failures the cluster survives.

**Taking volumes in a scattered order was supposed to keep full and empty ones mixed** (dd5fd9e). With
half the volumes left empty through a year of churn, nodes with a share of 8 full slices had 3 to 13.
Choosing each move to even out the two nodes' bytes gives 6 to 10, with 99% at 7 to 9.

## Limits

- The 10% is promised in slices. Where volumes differ as much as above, bytes can be 25% off.
- Slices are coarse for a small node, so a fleet is refused a little before it is 90% full: the
  uneven one was planned at 86% and refused at 88%.

## Racks in release 0.2

Look at the margin. No rack gets more than f shards of a volume if there are at least n/f racks of like size, and nodes were given
their `--domain`. If the racks that can take shards are too few or too full for that, the limit is raised no further than it must be, up to 2f.
If even that won't do, shards go by capacity alone. Too full is when a node would pass 90%, or the limit would make the fleet 73% full (78% for a limit of 2f), and 10 points fuller than it need be.
`retire`, `epoch plan` and `status` say if the next change would take a rack past f or 2f. If one holds more than f, `status` warns of it: add racks, and advance the epoch.

- **The margin is negative:** while the holders of over f shards are down, uploads get 503, since they need n − f. Reads go on down to n − 2f, of stripes that every shard held. Listings and denials wait until the silent nodes count as dead. Bring nodes back if you can,
  and otherwise `shardtide epoch advance --supersede`, which lets uploads work again at once. The margin comes back only as the successors heal.
  Wipe no disk until `fsck` is clean.
  If over 2f shards fell silent together, the cause may be the network, so the change replaces only nodes whose machines refuse connections. `retire` any others that are gone.
  With over 2f shards away, a coordinator that has restarted, or whose PostgreSQL has restarted or failed over, can't tell its ledger
  from a restored backup, and refuses. If you know that it was never restored, add `--trust-ledger`, with an admin's token. A large fleet may need that flag after any loss of over 2f shards, and `status` then says so.
