# Extents

**Problem.** Each stripe drew its own volume and a 32-bit number. So a deleted blob left 39 holes scattered over the live sets, which at
40 PB no longer fitted in a message, and a read took 39 seeks on each disk. Real clients made more stripes than we had assumed: 65 for
1 GiB from `put`, and 129 from the AWS CLI. And a lease was closed as soon as a sixteenth of it was garbage, so duplicates used numbers up fast.

**Chosen.** An *extent* is up to 32 full stripes' data, or 256 stripes, of one upload, in one volume and one arrangement of shards. Stripes
are still coded, acknowledged and certified one by one. A stripe's number is its extent and a place in it.

## Sets of stripes

Most extents have the places `0..k`. A `StripeSet` keeps each 1,024 extents as a bitmap, a table of those lengths, and a list of runs for the
rest. Removing an extent clears a bit and leaves the table alone, so a node's live set and what it holds can share one table. A chunk with few
extents has only the list.

`cargo bench -p protocol --bench stripe_set` makes one of the 32 volumes of 45 million blobs of 50 MB to 4 GB. It takes the live set from what a
node holds, which is 4% more. One run, on a busy machine:

| client, share deleted | live extents | stripes | bytes an extent: alone / sharing / encoded | `RoaringTreemap` | difference, ms | `RoaringTreemap` |
| --- | --- | --- | --- | --- | --- | --- |
| `put`, 10% | 2.35 M | 52 M | 1.37 / 0.25 / 1.10 | 4.17 | 9 | 142 |
| `put`, 50% | 1.30 M | 29 M | 2.47 / 0.44 / 1.50 | 4.31 | 7 | 71 |
| `put`, 93% | 0.18 M | 4 M | 5.26 / 5.02 / 1.94 | 6.23 | 18 | 7 |
| 8 MiB parts through 8 gateways, 10% | 9.53 M | 138 M | 1.37 / 0.25 / 1.10 | 4.17 | 36 | 594 |
| the same, 50% | 5.30 M | 77 M | 2.47 / 0.44 / 1.50 | 4.31 | 30 | 311 |
| the same, 93% | 0.74 M | 11 M | 5.26 / 5.00 / 1.94 | 6.24 | 73 | 37 |

Decoding takes 80 ns an extent. By arithmetic, a node with 16 such volumes of the worst kind has 209 MB for what it holds, and 38 MB for each
live set that shares its tables. As roaring bitmaps each of the three would be 636 MB.

We also considered keeping each chunk as its encoded bytes. That is simpler and a little smaller, but chunks that differ in one extent share
nothing, so three sets would take 503 MB.

**The limit.** Once under a fifth of a chunk is live, it is all list, and nothing is shared. An archive that keeps 45 million blobs and has
deleted 93% of all that it ever took, evenly over its whole history, has about 220 MB for each set on a node of 16 volumes if `put` wrote it, and
900 MB if every upload went through eight gateways. There a roaring bitmap is as small, and faster.

## Leases

A lease is 1,024 extents of one volume, which is one chunk of a set and one row of the ledger. Garbage can be collected only where nothing more
will be certified, so something has to close.

| what closes | what it costs |
| --- | --- |
| the lease, at a sixteenth garbage, as before | by arithmetic, with 6% duplicates most leases would close within their first hundred blobs: ten to thirty times the rows and chunks |
| the lease, when it is full | in a quiet cluster, garbage would wait for months |
| **its extents, from the first** | one number in the row. Each renewal says how many of the first extents the gateway has finished with |

So a duplicate or an abort uses one extent number, like any upload, and only the end of a session wastes any: on average 512 in each volume, which
cost a set nothing. One upload that stays open holds back the garbage in the later extents of its lease, until its extent is full or it ends.

A volume has 2³² − 1 leases, or 4.4 × 10¹² extents. A century at ten times the load, with ten extents for each upload and 32 volumes, takes 1.5% of them.
A gateway that restarted every second for a century would take 73%. When a volume has none left, uploads go to the others; when all have run out,
they get a 503 that says so.

## Placing an upload

A gateway keeps an extent open for each request, or for all the parts of one upload, and gives out its places as stripes are cut. Parts that arrive side
by side therefore leave no holes. A part that fails after its stripe was numbered, or is sent again, leaves one, which costs a set about eight bytes.

Only the gateway that completes or aborts an upload knows that it has ended. The others end its extent after ten minutes with no request. That is
long enough for a slow editor whose parts go round eight gateways. A cluster that keeps garbage for less than that waits only as long as it keeps garbage.

Nodes get no hint that an extent has ended. A flag on its last stripe could overtake the stripes before it, and the store has to write out idle extents anyway.

Measured at full size on the grid, with 20 nodes, 8 gateways, and HAProxy 2.6 where there is a balancer. [`extents.rs`](../crates/shardtide/tests/cluster/extents.rs) keeps a scale model.

| upload | stripes | extents |
| --- | --- | --- |
| 1 GiB by `put`, given all eight gateways | 46 | 2 |
| 900 MB by `put`, given all eight, or through a balancer that hashes the upload | 39 | 2 |
| 900 MB by the AWS CLI, through a balancer that hashes `uploadId` | 109 | 2 |
| the same, round-robin | 109 | 8 |

`put` asks the gateway what size of part fills a stripe, and keeps to one gateway until that one fails. An upload in parts still has one more
stripe than its data needs, for the manifest, since no part knows that it is the last.

## Slow editors

Slow editors on a busy gateway got stripes of 4 MB. Once the pool for unfinished stripes was half used, an upload was cut when it held its share of
that half. Uploads hold half their limit on average, so they used a quarter of a pool that was itself two ninths of `--memory`: 207 MB for each
editor who was to fill a stripe. And `put` sent six parts at once, however slow its line.

- An upload may now hold eight times its share of what is *free*. Slow uploads settle at four fifths of the pool, and a ninth stays free even if all stall.
  In a model of 375 editors (a test in `client/memory.rs`), 15 MB for each gives full stripes.
- The pools for work follow the cores, and what they can't use now goes to this pool. The default is a quarter of the machine's memory, no longer capped at 4 GB.
- `put` sends fewer parts at once while they take over 4 s, down to one.
- A gateway that cuts stripes short says so in its log.

Measured at a sixteenth of the size: 100 editors each send 6.25 MB in 40 s, to a gateway whose pool has 0.95 MB for each. The median stripe was 0.72 MB, and is now
a full 1.44 MB. That leaves out the larger pool and the fewer parts, whose gains are arithmetic.

**The limit.** The AWS CLI keeps ten parts open however slow its line. So 375 slow editors who use it need 20 GB of a gateway, and with the 8 GB that a machine
of 32 GB takes by default their stripes would be 1.6 MB. [Sizing](../docs/sizing.md#gateways) says so.

We considered reading only one of an upload's parts at a time, which would help the AWS CLI too. But its other parts would wait for longer than its
timeouts on a slow line. Spilling to a disk would give gateways state, and 750 MB/s of writes each.

An upload's window was seven stripes, so with small stripes it waited for the disks' commits. It is now the memory of seven of the largest.
