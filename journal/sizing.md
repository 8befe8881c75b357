# The arithmetic for 40 PB

This sizes an archive of 40 PB on 2,000 nodes, with n = 1,000 and f = 100. It takes 400 uploads of 900 MB a minute, and replaces up
to 10% of its nodes each week, 30 of them by crashing. A change is to finish within two days.

**Nothing of this size has been run.** The first table is measured, with gigabytes of data, and on one busy 32-core machine
unless it says otherwise. Its runs are from before the [latest fixes](cost-of-the-fixes.md), and those with storms had 0.1's store. All that follows it is arithmetic.
The page sizes Red Stuff on flash. For hard disks see [the archive profile](#the-archive-profile).

## Measured

| | | from |
| --- | --- | --- |
| slivers of a full stripe, over its data | 2.36, or 1.63 on the grid | [code](code.md), [grid](grid.md) |
| the store's overhead on an emulated hard disk, as filled; after random deletions | 4 to 8%; 13% | [store](store.md#measured) |
| a sliver's overhead on flash | about 210 bytes | the same |
| a store of 25 million extents on such a disk | 650 MB of memory; restarts in 9 s | the same |
| how full an uneven fleet could still be planned | 86%, and not 88% | [planner](planner.md) |
| a year's plans, over the least that could move | 1.01 to 1.02; nodes within 10% or one slice of their share | the same |
| received for each byte rebuilt, with 30 of 400 nodes crashed | 1.08 | [gatherer](gatherer.md) |
| survivors' reads in that storm, over what they store | 0.92 | the same |
| its duration, at 2 MB/s | 1.44 T | the same |
| gateways' CPU in those runs, for a GB uploaded and read back | 8 to 11 s | the same runs |
| on 25 machines, with 4 of 50 nodes cut, at 3.9 MB/s | 1.02 received for each byte; reads of 0.74; 1.16 T | [machines](benchmarks-machines.md) |
| there, uploads through one 8-core gateway, half idle; through four | 353 MB/s; 935 | the same |
| there, slivers taken by a one-core machine flat out, its network's tunnel included | about 90 MB/s | the same |
| with 30 of 2,000 nodes cut and only 31 MB a node, rebuilt on one-core machines at 447 KB/s | 1.33 received for each byte; reads of 0.82; 1.6 T | the same |
| the same with shorter calls, on two-core machines, while 130 more nodes hand over | 1.16 received for each byte; reads of 0.75; 1.5 T | the same |
| one core encodes, hashes and checksums | 1,200 MB/s with GFNI, 660 without | [code](code.md) |
| one core gives symbols; rebuilds | 7,800 and 2,300 MB/s; without GFNI 2,500 and 1,300 | the same |
| TLS and framing, both ends together | 0.5 to 0.8 CPU s a GB | [transport](transport.md) |
| three coordinators certify, as parts, with syncs and a standby | 2,650 stripes a second at most | [ledger](benchmarks-ledger.md) |
| the ledger keeps, for 900 MB | 2.9 KB from `put`; 6.9 KB from a mix with the AWS CLI and rclone; and its [event](../docs/events.md) for 400 days | the same |
| with the live sets of 45 million blobs, a coordinator starts; a node does | in 1.6 s and 506 MB; in 5.1 s and 329 MB | the same |
| with those of 250 million | in 12 s and 2.0 GB; in 30 s and 786 MB | the same |

T is the most that any node stores, divided by the repair rate.

## Extrapolated

| | |
| --- | --- |
| disks | 2,000 nodes of 60 TB, solid state |
| repair rate | 850 MB/s to expect two days or less; **1,900 MB/s** to be promised them; 512 to be promised three quarters of the week |
| a node | 10 Gbit/s, 4 to 10 cores, and 2 GB of memory besides the page cache |
| the network between racks | 1.5 Tbit/s for a change at 850 MB/s |
| gateways | 8, each with 16 cores, 32 GB and 50 Gbit/s |
| ledger | three PostgreSQL servers with 1 TB of NVMe, 128 GB and 16 cores each, and 3 coordinators with 8 cores; see the doubts below |

A node's memory for live sets grows with every extent ever numbered, to [about 1 GB in the third year](live-sets.md#limits) at worst, and goes on growing.

### Disks

40 PB × 2.36 is 94 PB, or 47 TB a node, and 50 TB with 6% for the store's overhead. To stay under 86% full takes 58 TB. Retiring 10% before
their replacements have joined takes 65.

The uploads alone are 3.6 PB a week. Unless as much is deleted, the fleet must grow by 180 such nodes a week.

### The repair rate

A change moves whole nodes side by side, so its time depends on the size of a node, and not on how many are replaced. The fullest
has 10% over its share: 52 TB. The bound also has [3 ms for each blob](../docs/guarantees.md#changing-the-fleet) on a node. With half of 45 million, that is B = 19 hours, which no rate shortens. On hard disks B is longer, since it counts their seeks.

| to fit this into 48 hours | the rate | which means |
| --- | --- | --- |
| T | 300 MB/s | the least that any change could do with, even one that moves nothing |
| 2.5 T | 750 MB/s | a storm like the measured one, and then reading back. The bound is then 3.8 days |
| 3.8 T + B | 1,900 MB/s | the bound that `epoch plan` promises under Red Stuff; on the grid it is 2.5 T + B |

The rest of this page takes 850 MB/s, at which the bound is 3.5 days.

After crashes **every** survivor reads nearly all that it holds, at that rate, in slivers of 26 to 29 KB. 850 MB/s is 31,000 reads
a second, and up to as many of the index. Uploads add 7 MB/s and up to 130 syncs a second. A spinning disk can't do that, and even
read from end to end at 250 MB/s it would need 2.4 days for T. Smaller nodes lower the rate in proportion.

The scrub takes a twentieth of the rate, so at 850 MB/s it reads everything every two weeks, 2 MB at a time. Symbols or decoding, with TLS, take
one or two cores by the benchmarks of each. At what the one-core machines managed for uploads, they would take ten.

### Reading back

By default every change has each holder [read back](reading-back.md) all that it holds, so that rot can't add up over the epochs. That is one T of the bound.
For 40 PB it is **65 PB of reads a week on the grid, and 94 PB under Red Stuff.** None of it crosses the network.

| fleet | fullest node | the rate that fits the bound into 3/4 of a week | without reading back |
| --- | --- | --- | --- |
| grid, 2,000 nodes of flash | 36 TB | 233 MB/s | 140 |
| Red Stuff, 2,000 nodes of flash | 52 TB | 512 MB/s | 377 |
| grid, 4,000 hard disks | 16 TB | 95 MB/s | 57 |
| Red Stuff, 6,000 hard disks | 16 TB | 141 MB/s | 104 |

The rates allow for B, which falls as the fleet grows. Flash can do that. A hard disk that also serves editors counts for about 60 MB/s, and B includes its seeks.
So with a weekly epoch it may hold **about 12 TB on the grid, and 9 under Red Stuff.** Reading 12 TB back each week adds 620 TB a year, where many disks are rated for 550 in all.

### The archive profile

[`--profile archive`](../docs/sizing.md#choosing-the-code) has f = 75, columns of 10 and [eight turns](../docs/guarantees.md#reading-back-in-turns).
The first four rows are [measured](long-runs.md#the-newcomers-writer), and the rest is arithmetic. The speeds are of single runs on emulated disks (200 MB/s, 8 ms a seek) under the archive's load.
Ceph 16 was tuned, and ran on another day.

| 40 PB on disks of 30 TB | the profile | Ceph 8+3 |
| --- | --- | --- |
| stored for each byte | 1.37 | 1.38 |
| a disk's time that editors take | 25% | 20% |
| upload p99, calm; in a change | 0.35 s; 0.5 s | 0.5 to 0.7 s; 2.9 to 3.8 s, or 1.5 to 1.7 after peering |
| a new disk fills at | 55 MB/s at a repair rate of 60; 78 at one of 200 | 17 to 34 MB/s, or 53 to 57 after peering |
| disks, 75% full | **2,440** | 2,453 |
| replacing a disk of 22.5 TB | 3.3 days | 4.7 days |
| the bound of a change | **9.2 days** | none |
| TB a year that a disk reads to find rot | 147 | 1,170 with a weekly deep scrub |

**An ordinary change fits the week, and its bound doesn't.** That is 1.625 T + B. The disk tests at 80 MB/s, of which editors leave 60, so T is 4.3 days. B is 2.2 days, for the seeks that a storm may ask of 33 million extents.
To be promised a week, keep **17 TB on a disk,** which takes 3,200 disks of 24 TB. Or change every ten days or less often; f is then the budget for that longer time.
Both assume that [each upload stays on one gateway](../docs/deploying.md).

`epoch plan` shows the bound for your disks, and what the fullest would read and write in a year of such changes. Add editors' reads, and their uploads, which a hard disk writes twice.
With 8% moved each week that comes to about 650 TB a year at 22.5 TB, and 490 at 17.

The profile costs this:

- Silent rot is found [with a probability](../docs/guarantees.md#reading-back-in-turns), and not with certainty.
- A lone loss is rebuilt from 9 slivers, and not 4. A blob of 1 KB has over 500 KB of slivers.
- To survive losing one failure domain takes 14 of them. With 7 its loss stops uploads, and loses nothing.
- A change starts early with 38 shards of a volume down, and a machine of 90 disks has about 36. Use `maintenance` for reboots.

### The network

Replacing 200 nodes moves 9.4 PB, and crashes add only 8% to their part of it. Over two days that is 0.44 Tbit/s. At 850 MB/s it is
1.4 Tbit/s for 15 hours, and 6.8 Gbit/s for each node that joins or leaves. A helper sends only 15 MB/s.

New nodes that share a rack share its uplink: 40 of them want 270 Gbit/s.

A node that decodes or adds up for others has a connection to each holder of its volumes. With over 256 connections, a node closes repair's after 20 s unused, and with over 6,000 as soon as they are idle.

### Gateways

Uploads are 6 GB/s in, and 14 GB/s out to the nodes. We assume that reads come to as many bytes as uploads. Then gateways receive
100 Gbit/s, send 160, and use 50 to 70 cores. Eight leave room for two to be down.

A request holds its next stripe while that arrives, and needs 15 MB on average to fill it ([extents](extents.md#slow-editors)). A slow `put` has
one request open, so 3,000 editors need 5.6 GB on each of eight gateways: give them `--memory 12GB`. The AWS CLI keeps ten parts of 8 MiB open, however slow
its line, and needs 52 MB: 3,000 of those need `--memory 27GB`, or a lower `max_concurrent_requests`. With less, stripes are cut short, which costs more calls and
more space, and the gateway warns of it. Each thread beyond four takes 20 MB of `--memory`, and threads get at most a quarter, so 32 cores need 2.3 GB.

### The ledger

40 PB is 45 million blobs: 130 GB if all came from `put`, and 310 GB with two thirds in S3's small parts. 250 million would take 0.7 to 1.7 TB.
Each deleted blob leaves its ID, at about 130 bytes, so an archive that deletes as much as it takes in grows by 27 GB a year.
The [record of edits](record-of-edits.md) has a month of them besides, at 300 bytes or more each: 5 GB, and 20 to 25 GB on each holder of the first volume.
That mix certifies 720 stripes a second, over a quarter of the most that was measured. More coordinators or cores won't raise that, since
they share one lock; larger parts will. A transaction holds the ledger's lock for a round trip between its
coordinator and the primary, and one between that and the standby. Each coordinator makes five a second even when idle, so have no more than two that
are 30 ms away.

**A change adds few reads.** Each incoming node needs the root of every stripe that it fetches, which with 4,000 nodes and that mix is 610,000 a second in all.
The holders that stay tell it those, and the ledger is asked only about what they leave.

## What could make this wrong

- **Those roots.** That the holders can spare the reads is [arithmetic](bugs/ledger-5.md), and was not run at that size.
- **The rate itself.** The storms ran at 2 to 4 MB/s. No node has been seen to sustain 850 MB/s from a real disk.
- **Rebuilders drifting apart.** A helper keeps 256 MB of symbols, which with 15 shards of each volume lost is 17 s of scanning at
  850 MB/s. The others wait for a rebuilder that is further behind, so the scan goes at the pace of the slowest that hasn't failed. That has been tried
  only in [scale models](bugs/change-7.md).
- **A node's 1.7 billion slivers** are about 70 times the most that was tried. On flash their overhead is 360 GB of disk.
- **B** was [measured](bugs/change-5b.md) only on the grid, with 4,000 small blobs.
- **Hard disks** were only emulated. The largest of their workloads [has yet to pass at full size](bugs/storm-1.md#earlier-runs).
- **The ledger's 45 million blobs** are 850 times as many as had rows in its benchmark. Recording or deleting a blob then reads about ten pages
  from the disk, under the lock.

[The price of the second dimension](second-dimension.md) sizes the same archive with a plain code.

## The shape of a cluster

The grid stores less, and its changes are usually quicker. Take Red Stuff on flash, if the network is scarce and 5% or more of the fleet often crashes at once: the grid
then decodes whole stripes. On the grid n must be a multiple of the column's height, and a count that doesn't suit it is refused with one nearby that does.

For large hard disks, `--profile archive` is `--code grid --tolerate 75 --grid-column 10 --read-back-turns 8`, and any of those flags overrides its part. With an f under 68 it takes fewer turns. In a coordinator's file, which is also
where `shardtide fleet` takes it, write `profile = "archive"`. It stores 1.37 bytes for each, and needs 14 failure domains to survive losing one. [Sizing](../docs/sizing.md#the-archive-profile) has the price.

They are `--shards` and `--tolerate`, of the first coordinator or of `local up`, and are fixed when the cluster is created.
n is at most 4,096, and f is under n/3. `--stripe-size` is fixed then too. Leave it at 24 MB, unless the cluster is a scale model: extents shrink with it,
and so does the largest blob.

The space is 1.30 n/(n − 2f) on the grid, and n/(n − f) + n/(n − 2f) under Red Stuff. Choose f/n to be the largest part of the fleet that could fail before a change has repaired it:
your biggest rack, and a bad week's crashes on top. Leave n at 1,000. It need not grow with the fleet, and an upload sends to up to n nodes.
