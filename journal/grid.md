# The grid, and the seam between two codes

Red Stuff stores 2.36 bytes for each, and a rebuild has 900 helpers read all that they hold. At 40 PB that is 94 PB of disk, and after any crash more
reading than a hard disk can spare. This page is about the code that answers that, and about a client on it.

Figures are from a shared 32-core machine with a load average of 45 to 80. Trust ratios within one table, not speeds.

## The code

Keep Red Stuff's primaries, which are plain RS(1000, 800), and drop the secondaries. Stand the shards in five bands of 200. Give each row of 25, and then
each column of 5, rotating XOR parity as in RAID-5. A lost sliver is then the XOR of the four others in its column, or of the 24 in its row.

| by arithmetic | stored | a lost sliver takes |
| --- | --- | --- |
| Red Stuff | 2.36 | a symbol from each of 900, who read a whole sliver for it |
| plain Reed-Solomon | 1.25 | 800 slivers |
| **the grid, 5 by 25** | **1.63** | **4 slivers** |
| the grid, 8 by 25 | 1.49 | 7 slivers |

Every sliver still contains its primary, so any 800 give the stripe, and the promises needed no new argument. A code whose local parity also counts towards
the guarantee, such as Tamo-Barg, would have needed new arithmetic and a new decoder. The grid's are XOR and the [decoder that we had](code.md).

The column's height is a parameter, from 2 to 20, and must divide n. The row is the divisor of a band's length, from 10 to 50, that is nearest 25. A small grid has no
rows, since a decode there costs little more than a row would. A band of over 50 with no such divisor is refused: two losses in one column would decode the stripe.

**Encoding.** A primary is copied straight to its place in the buffer that will be sent, with its two holes left as zeros. A row's members all have the column's hole in
the same place, so either parity is the XOR of whole bodies, copied into the holes. Parity and checksums are made for 25 columns at a time, which is 4.7 MB.

| MB/s on one core: BLAKE3, encode, checksums, the store's CRC | 1.44 MB | 23 MB |
| --- | --- | --- |
| Red Stuff, before it had checksums | 471 to 674 | 683 to 731 |
| Red Stuff | 432 to 552 | 554 to 674 |
| **the grid** | **887 to 1,006** | **855 to 927** |

That is three runs of `cargo bench -p erasure`, alternating with the old code's. glibc was told to keep freed memory. By default it returns Red Stuff's 54 MB after
each encode, and the page faults make the grid look 2.4 to 3 times as fast, which it isn't.

## The seam

`columns()` used to mean both a row's symbols and the write quorum. Now `Quorum` is n and f, and is all that a certificate names. A `Layout` says what each shard stores,
whether some shards can decode, and gives a `Plan`: sums, symbols, a decode, or nothing. The gateway carries out the first two through one type, `Reconstruction`, and a node
answers with `Layout::contributions`, so neither knows the code.

It is an enum inside, and not a trait. There are two codes, they share most of their geometry, and `Code` has to be `Copy` and to travel in messages.

What a read fetches next is `ReadPlan::next`, which has a table of cases for both codes. Moving it there changed two things. A hedge is charged what its plan would
read, where it was always charged a stripe. And when a helper fails, a read tries other helpers if that is cheaper than a decode, which under Red Stuff it never is.

A node cuts the primary out of a sliver before it sends it, so a healthy read moves 1.0 times its bytes, though disks read 1.3 times.

## Arrangement

With one fixed arrangement, four failed nodes that form a rectangle would form it in every stripe of their volume. So each extent shuffles the shards within each band, by a
Feistel network keyed with the volume and the extent, which needs no table. Shards of one band never share a column, so a node that keeps to one band is repaired by columns alone.

The planner therefore gives a node, of the shards that it could take, one from the band that it or its domain has most of. After 30 changes that each removed or added a tenth:

| pairs of shards in one domain and two bands | without the preference | with it |
| --- | --- | --- |
| 20 nodes | 10,828 | 6,032 |
| 100 nodes | 4,248 | 3,672 |
| 400 nodes in 40 racks | 58,045 | 55,317 |
| 2,000 nodes in 100 racks | 127,237 | 127,237 |

The moves were the same in number. We expected racks to gain at 2,000 nodes too. They can't: a leaver there has one shard of a volume, so nothing is left to choose once it is paired
with its successor. Pairing by band would scatter each leaver's slices over many successors, and wasn't tried.

## Checksums

A wrongly rebuilt sliver used to get a fresh checksum from the store, pass `fsck`, and go into later rebuilds. The root can't check one sliver without the whole stripe.

| where a sliver's checksum could be kept | cost |
| --- | --- |
| in the ledger | 4 KB a stripe, for a row that is otherwise tens of bytes |
| a Merkle proof on each sliver, as in Walrus | a lost sliver's proof is lost with it, so somebody must still keep its hash |
| **on the others of its column** | **24 bytes a sliver; 44 under Red Stuff, whose columns are five shards n/5 apart** |

Each is a CRC-32C, keyed by the root, the axis and the position, and one more covers the table. Nodes don't lie, so it needn't be a hash.

- A node verifies what it reads for repair, and forgets what fails. So a wrong source mends itself, and no peer has to be believed about it.
- For the same reason a gateway's report only makes nodes check. A gateway with bad memory can't have good slivers deleted.
- Under Red Stuff the checksums come with a helper's symbols. Fetching them apart would have that helper read everything twice. So even a primary that is all padding
  carries them, or a small stripe's parity would have nobody to ask. That adds 88 KB to every stripe: 0.2% of a full one, and four times what a 100-byte blob took.
- If a whole column is lost, so are its checksums. The stripe is decoded, and the root is trusted.

We first had `Fetch` take the code from the node's membership. The simulator failed 36 of 100 seeds: a ledger is rebuilt by reading from nodes that can't join yet.

## Reads

On 20 nodes with n = 1,000, and 40 blobs of 1 to 64 MB. The two dead nodes held f shards, in different bands. Three alternating runs:

| whole reads, MB/s | all alive | f shards gone |
| --- | --- | --- |
| one stream | 528 to 636 | 349 to 449 |
| four streams | 1,091 to 1,543 | 875 to 1,150 |
| the gateway's CPU, seconds a GB | 1.8 to 2.0 | 2.6 to 2.9 |

| ranges of 1 MB at random: MB read from disks | median | most | over 5 MB |
| --- | --- | --- | --- |
| the grid, one node dead | 1.5 | 3.2 | 0 of 600 |
| the same, a few seconds after another node had restarted | 1.5 | 11.2 | 3 of 450 |
| the grid, f shards dead in two bands | 2.4 | 42 | 48 of 150 |
| Red Stuff, one node dead | 1.1 | 25.5 | 13 of 150 |
| Red Stuff, f shards dead | 1.1 | 48 | 37 of 150 |

So the grid's small reads are cheap for one dead node, and not for two in different bands. On 20 nodes those take a quarter of each band, which leaves rectangles, and
then a range costs a decode. A node that has just come back counts as dead until the gateway has dialled it again, which probably explains the second line.

## Space

On 20 nodes, 335 blobs of 1 to 64 MB (5.03 GB) took **1.658** times their size in allocated blocks, on tmpfs. 1 GB on the machine's disk took 1.649. The code itself takes 1.628.
With `--disk-kind hdd` the same 5 GB took 1.99 after 20 s. That adds about 85 MB on each node, where the log holds a second copy of the newest slivers.

## Limits

- A helper reads whole slivers, since those are what the store's checksums cover. With a small n and full-size stripes a sliver is itself over 1 MB.
- A stripe's slivers are at least 274 bytes each, so the smallest blob takes 274 KB. Neither code is for small files.
- The scrub and `fsck` check the store's checksums, and not the gateway's.

## The default

A new cluster gets the grid. Timed in turn on 2,000 nodes, its change took 18 s against Red Stuff's 31 to 52, and it stored 1.9 bytes for each against 2.7. Red Stuff stalled
uploads for over 5 s in two runs of three. On hard disks the change took 30 s against 55. Those runs are of b7cba580's time, and were not repeated for this change.

If n doesn't suit columns of 5 it gets Red Stuff, so flags that worked before still do. Trying other heights was the other option: 1,024 shards would then get columns of 4,
and a cost in space that nobody had chosen or read about. A `--grid-column` other than 5 asks for the grid, and is refused if it doesn't fit.
