# The price of the second dimension

Red Stuff stores 2.36 times the data, where plain 800 + 200 Reed-Solomon survives the same losses with 1.25. At 40 PB that is 44 PB
more disk. **It buys network traffic, and nothing else:** the plain code moved 5.7 times as much in a storm, and read half as much.

## What was built

In commit 7216d57, `STORM_CODE=flat` gives every secondary sliver a length of zero, and doesn't compute it. The primaries that are
left are exactly 800 + 200. Uploads, quorums, reads and handoffs are unchanged.

A [gatherer](gatherer.md) repairs it. For each stripe it fetches just enough whole primaries, decodes once, checks the payload
against the root, encodes again, and sends every lost sliver to its holder. So each of the 201 stripes was decoded exactly once.

It is the cheapest build that works, and isn't tuned. Empty secondaries still have index entries and headers, a gatherer calls its
helpers stripe by stripe, and stripes are dealt to gatherers by number, whatever their size.

## Measured

On [the same storm](gatherer.md#the-storm): 400 nodes, 2.25 GB, 30 crashes, 2 MB/s a node, on a busy machine.
No run had a wrong or failed answer.

| each run | Red Stuff | plain, one gatherer a volume | plain, 57 a volume |
| --- | --- | --- | --- |
| **on disk, over the data** | 2.45, 2.45 | **1.37** | **1.38, 1.38** |
| copied from the two living leavers, MB | 27, 27 | 14 | 14, 14 |
| lost and rebuilt, MB | 402, 401 | 213 | 213, 213 |
| **moved to rebuild it, MB** | **434, 433** | 2,478 | 2,482, 2,483 |
| for each byte rebuilt | 1.08 | 11.6 | 11.6 |
| **read to rebuild it, MB** | 4,522, 4,557 | **2,251** | **2,251, 2,251** |
| the most that one node received, MB | 14, 14 | 397 | 46, 46 |
| all nodes' CPU, s | 74, 67 | 163 | 104, 111 |
| **until every holder was whole, s** | **9.9, 9.8** | 204 | 50, 38 |

Disk is allocated blocks, which with so little on a node add about 0.1 to both. One more run of the last column, at a load average
of 1,000, was stopped at the change's bound with a third rebuilt.

**The times flatter Red Stuff.** At this scale a stripe is 23 MB and a node holds 7, so a gatherer that is dealt two stripes needs
23 s for them alone. We didn't find where the other 15 to 27 s went. With millions of stripes the work would spread evenly, and the
same bytes would take under 4 s at this rate, against Red Stuff's T of 6.9.

## At 40 PB, by arithmetic

160 of 2,000 nodes leave, 30 by crashing. The plain code has its gatherers spread over the whole fleet.

| | Red Stuff | plain |
| --- | --- | --- |
| stored | 94 PB | 50 PB |
| copied | 6.1 PB | 3.3 PB |
| moved to rebuild | 1.5 PB | 41 PB |
| read to rebuild | 87 PB | 40 PB |
| the most that a node receives | 47 TB | 25 TB, or 45 if it also gathers |
| traffic of the whole fleet, to finish in two days | 0.35 Tbit/s | 2.0 Tbit/s |
| moved when just one node dies | 0.05 PB | 20 PB |

The plain code's cost hardly depends on how much was lost: one dead node has a shard of half the volumes, and all their stripes must
be fetched whole. It would have to put repairs off and do them together, and live with less margin meanwhile. So would a missed
write or a rotten sliver cost 800 times its size. Red Stuff mends each at once, for its own size in traffic, though its helpers
still read all that they hold of those stripes.

We keep Red Stuff, because a network that repair saturates for days is the failure that we set out to avoid. An archive with 2 Tbit/s
to spare between its racks, and for which disks are the main cost, would be better off with the plain code.

## Between the two

Nothing here was built. Say that any k = 800 shards give the data, each holds α, and one is repaired with β from each of d = 900
helpers. The cut-set bound (Dimakis and others, 2010) limits the data to the sum, for i from 0 to k − 1, of min(α, (d − i) β).

| moved for each byte lost, dβ / α | stored, at least | 40 PB takes | 30 crashes move |
| --- | --- | --- | --- |
| 1.08: Red Stuff as it is | 2.36 | 94 PB | 1.5 PB |
| 1: the least traffic | 2.25 | 90 PB | 1.3 PB |
| 1.5 | 1.69 | 68 PB | 1.5 PB |
| **2** | **1.51** | **60 PB** | **1.8 PB** |
| 4 | 1.31 | 52 PB | 3.1 PB |
| 8.9: the least storage | 1.25 | 50 PB | 6.7 PB |

So Red Stuff is within 5% of the best at its end of the curve, but that end is a poor place to be: a fifth more traffic could save
34 PB. The bound, though, is for repairs that may produce a different sliver from the one lost. Systematic reads need exact repair,
which is known not to reach most points between the ends. The known exact codes at the storage end, such as Clay, cut a sliver into a
number of pieces that is exponential in n / (d − k + 1): about 10^20 here. They are practical with tens of shards, not a thousand.
