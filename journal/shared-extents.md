# Shared extents

**The problem.** Each blob began an extent, and an extent costs each holder of a hard disk a seek in a change. A sequence of film frames is 29 times as many extents as the same bytes need.
With a tenth of the archive in frames, and a sidecar for each master, the bound was 10.8 days where it is now 6.0. [A first try](archive-profile.md#small-blobs-in-one-extent-the-first-try) shared only blobs under 1 MB.

## The rule

A token's uploads into one folder continue one extent. One that proves large takes that over, and gives the rest back when it ends.

| option | |
| --- | --- |
| share if the length is known to be small | The AWS CLI sends a frame in parts, and says no length |
| the first 100 MB of every upload are shared | A master gets a third extent |
| each upload borrows an extent, and has it alone | 64 sidecars at once take 64 |
| **small so far: together. Then the upload takes the extent over** | A lone master lies as before, and its sidecar lies with it |

- **Small** is an eighth of a shared extent, which has at most 1 MB for each shard. That is 92 MB with 1,000 shards. It keeps a small disk's files small, which the first try had to learn.
- **An extent is shared for 60 s from its beginning,** or for `delete-after` if that is less, and not in a full fleet. It holds back its lease's garbage meanwhile. A disk would write a longer one in several pieces anyway.
- **Only if most nodes have hard disks,** which the gateway hears with each renewal. Flash has no seeks to save, and would pay too: describing one stripe reads up to 256 rows, and neighbours are read from the same nodes. That was not measured.
- **The store** took any blob's last stripe for its extent's end, and would have written a piece for each checkpoint. Now only a blob of over 16 stripes ends one.

No table or rule of the ledger changed, since it already certifies, drops and records by stripe. A node that names lost stripes now goes on past the first of each extent.

## The model

    cargo test -p protocol --test model shared_extent -- --nocapture

Uploads share extents while each is abandoned, confirmed or deleted, extents end by age, the gateway falls silent, a node collects by an old view, and the ledger catches up from a backup. With three uploads that is 5,080,082 states,
and no violation. CI has two. A confirmed blob is lost if an abort, a deletion, a certification or a replay takes the whole extent, or if a node collects beside a live stripe. Closing an extent at its first commit fails the neighbours' uploads.

The simulator draws each disk's kind, so those of its fleets that have mostly hard disks now share.

## Measured

[The two workloads](../tests/workloads) have 4 GB at a scale of 1/50, on 20 emulated disks. One disk is copied, and one is rebuilt. Each ran once, at a load of 500 to 700, so trust the counts. The new program was a dev build.

| | seeks: a disk that stays | the leaver | busy, s: a disk that stays | the change, s |
| --- | --- | --- | --- | --- |
| frames and sidecars, 8a78b3d5 | 1,530 | 1,787 | 17.5 | 29.1 |
| frames and sidecars | 282 | 163 | 3.6 | 10.0 |
| masters | 215 | 204 | 2.7 | 11.2 |

**A first shape was far worse for both.** It had ten disks and columns of ten, so a dead disk was two shards of twenty, and a decode costs about what the sums do. Frames took 14,692 seeks and 262 s on 8a78b3d5, and 3,478 and 88 s now. Masters took 2,647 and 84 s on 8a78b3d5.
There each disk read six to eight times what it gave, and most pieces of frames three or four times. Our guess is that sums, which go round the page cache, evict what decodes have read ahead. That was not traced, and is not fixed.

## Timed

The same two workloads, in the runs that [filling-a-disk](filling-a-disk.md#timed) describes. The aim was 1.3 times the masters' change.

| the change, s | 8a78b3d5 | now |
| --- | --- | --- |
| frames and sidecars | 20.7, 20.3, 26.5 | 5.8, 5.5, 5.6 |
| masters | 5.8, 5.6, 5.4 | 4.8, 5.8, 5.0 |
| their ratio | 3.6, 3.6, 4.9 | 1.20, 0.95, 1.12 |

## The time for each blob

Rebuilding two of ten nodes, with 6,000 blobs of 1 KB, took each node 0.025 ms of processor for a blob in shared extents, and 0.052 ms apart. That is one run each. The bound had 3 ms, from before calls were joined.

But decodes go by the stripe, 256 at a time in a volume, in three ticks of 125 ms. That is 1.5 ms each, or less with several volumes. So a blob that shares its extent now counts 1.5 ms, and the first still counts 3.
In the archive that is about the time for seeks.
The storm `shared-extents` decodes 515 of 600 such blobs in 2 s of virtual time. With 12,000 the simulator's own watchdog ended it, on a crowded machine, so the 1.5 ms is still only arithmetic.
