# Live sets in pages

## The problem

In 0.1 a node's first heartbeat response had the whole live sets of its volumes, in one frame. With 0.6% of the archive's stripes deleted
they no longer fitted, and the node looked alive and healed nothing. [Extents](extents.md) make the sets smaller, but a node's still take 25 to
100 MB. And the node compared all of them with its disk three times a second, under the lock that uploads take.

## What else would have failed only at 40 PB

Before building, we went through the design with the archive's numbers. **This table is arithmetic, not measurement.** It assumes 4,000 nodes that each
follow 16 of 64 volumes, and 2 to 9 extents a blob, for one gateway or eight. That is 90 to 400 million extents at 45 million blobs.
An archive that stays that size and takes 400 uploads a minute has, in its third year, deleted 93% of all that it ever numbered.

| finding | figure | what we did |
| --- | --- | --- |
| A lease closed early at 1/16 garbage, and 6% of uploads are duplicates or aborts | 10 to 30 times the rows | [extents close one by one](extents.md#leases) |
| Random deletions touch every row, so a delta becomes the whole set | 63% of the rows after two hours away; a coordinator read them under the ledger's lock | deltas are paged like loads, and a coordinator catches up before it takes the lock |
| A calm heartbeat carries whole rows, now of a kilobyte | 120 to 280 MB/s from the coordinators | only the extents that changed are sent |
| Rows are never deleted | 1.3 to 5.6 million in the third year | they are never decoded; see the limits |
| All nodes restart | 90 to 400 GB through three coordinators | turns |
| Every join and report rewrites the fleet | 15 times a second, under the lock | see below |
| A repair pass asks 1,000 nodes about its whole missing set | 1 to 3 GB/s from one node | windows |
| Windows in plain order leave a missed upload to the last, and stop at a lost stripe | up to 40 shards of margin for a whole change | missed uploads get every other window, and a stuck one is passed over |
| What was live at the switch is a second copy of the set, once deletions have touched it | twice the memory | only the open leases are copied |
| New nodes look up every extent in the ledger, even to copy it | 11,000 to 50,000 random reads a second for four days | [their peers now describe them](bugs/ledger-5.md) |

## Options

**A snapshot, then deltas.** The coordinator would have to keep each snapshot until its last reader had finished, a node that changed
coordinators would start again, and the deltas would need pages of their own.

**No live set on the node,** only its differences from the disk. A new node's difference is the whole set, and when a sliver rots the node
must still know whether it is wanted.

**A cursor in the order of change,** which we chose. Rows go by (commit number, block). One that changes during a load moves to the end and is read
again, so whoever reaches the end has one commit's state. Any coordinator can go on from any cursor, and none keeps anything for a reader.

The pages travel in heartbeat responses. So a node sees commit numbers in one sequence, and the check that rule 6 makes of each heartbeat covers
every page: a restore between two pages is noticed like any other. With a separate call, a page and a heartbeat could have come from two histories at once.

One case needed care. A coordinator sees only the newest version of a row, and a node may have an intermediate one from another coordinator. If a
stripe came and went in between, the difference of the two versions would leave it live on that node for ever. The row's count of drops shows
when that has happened, and then the whole row is sent.

To limit loading we chose 16 turns for each coordinator, and not a rate: no rate suits both a 1 and a 25 Gbit link.

## Measured

Real coordinators on PostgreSQL, and one real node with an empty disk among 3,999 stand-ins. The build had debug assertions, and the machine's
32 cores had a load of 45 to 100, so the times are upper bounds. [The archive's benchmark](benchmarks-ledger.md) has the ones to quote.

| live extents | deleted | a coordinator answers after | its memory | the node knows what it lacks after | its memory |
| --- | --- | --- | --- | --- | --- |
| 90 million | 10% | 0.5 to 0.7 s | 159 MB | 1.3 s | 82 MB |
| 400 million | 10% | 2.6 to 3.1 s | 541 MB | 8.5 s | 210 MB |
| 400 million | 50% | 2.5 to 3.2 s | 799 MB | 8.8 s | 345 MB |
| 2,200 million | 10% | 11 to 12 s | 2.8 GB | 38 s | 979 MB |
| 90 million | 93% | 2.6 to 3.1 s | 409 MB | 6.0 s | 190 MB |
| 400 million | 93% | 18 s | 1.7 GB | 27 s | 697 MB |

At 256 stripes a second, the heartbeat responses of 4,000 calm nodes came to 6 MB/s.

## What we got wrong

**We expected the pages to be what editors felt of a mass restart. It was the fleet's record.** Certificates' p99 went from 65 ms to 3.5 s while the
nodes joined, and was 1.2 s while they reported, and lookups, which take no lock, stayed under 0.2 s. Each change of the fleet held the lock for:

| | before | after |
| --- | --- | --- |
| encoding | 9.6 ms | 2.2, with the committee [packed](../crates/protocol/src/fleet/packed.rs) |
| PostgreSQL's compression | 31 to 48 ms | lz4, where the server has it |
| decoding, by each other coordinator | 18 ms | 5.3 |

That was not enough: in a later run, on a busier machine, a certificate's median was 110 ms against 9 when calm. So a large fleet's joins and
reports now [share one rewrite](../crates/coordinator/src/rewrites.rs) a second. The joins in a transaction are limited too, but with a limit
of 32 joining took so long there that 1,585 nodes counted as failed for some seconds.

**Loading took 26 s, and we blamed decoding.** A faster decoder made it 17. Most of the rest was `StripeSet::max`, which walked a thousand
extents each time that the store was asked what a span lacks.

## Limits

- **Rows and their memory grow with every extent ever numbered,** by 0.4 to 1.9 million rows a year. The last line of the table is the third year
  of an archive whose every upload is spread over eight gateways, and it misses the aims of 10 s and 500 MB. Merging sparse rows would cure it.
- A node finds that its disk has lost a sliver when its recount comes round, at 256 spans a second in each volume: within 24 s at 400 million
  extents, and 6 minutes in that third year. A switch or a restart counts everything at once.
- The stripes with the least margin are repaired first only within a window.
- A plan is still made under the ledger's lock. One switch of 4,000 nodes took 0.24 s.
- **Certificates miss the aim of twice their calm p99,** in the archive's benchmark, both in a change and when all nodes restart. Lookups meet it.
  We don't know how much of that is the joins and how much the pages: turns bound the bytes in flight, but not a coordinator's CPU.
