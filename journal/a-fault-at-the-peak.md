# A fault at the peak

## The problem

In the workload `fleet-faults`, 1,000 nodes on one machine of 32 cores take 3,600 uploads and 3,600 reads a minute, from clients that give a try 5 s. A coordinator, a gateway and 30 nodes are each frozen for 9 s in turn.
The aim is that the coordinator, the nodes and the time after them each cost at most 1.5 times the calm's p99.

We expected the silence to be the cost. Latencies by the second showed that it was not: **nothing changed while the 30 nodes were away, and the trouble began when they came back.**
A profile of the next 6 s had 41% of the machine in repair's threads, with 5 cores of 32 to spare in the calm. On 20 cores that set off a collapse, and uploads gave up.

Each of the 30 had missed about 540 stripes, which is 75 MB in all. But each stripe's sum has other helpers, so repairing them dials most of the fleet from many nodes.

## Gateways deliver what a node has missed

The gateways had had those 75 MB in hand, and had dropped them after a second of silence. They now [keep them](../crates/client/src/redelivery.rs) for two minutes, and send them eight stripes to a call once the node answers.

- **Nothing relies on it.** The node heals whatever doesn't come. A late put is the same call as a straggler's, so the protocol has no new state. A switch drops what is kept.
- **It takes only idle memory:** an eighth of the pool for slow editors, which is 350 MB in a gateway of 4 GB. What doesn't fit is dropped, as all of it was.
- **Only a fleet of 256 nodes or more does it.** A smaller one soon has connections between all its nodes, and its repairs are cheap.
- It also breaks a loop: an overload made nodes late, their slivers were dropped, and their repairs added to the overload.

| not chosen | |
| --- | --- |
| fewer adders, by the bytes to repair and not by the rate | It would save dials, but each sliver would still be four reads and five transfers, where this is one |
| pacing missed writes | They count against f, and must not wait |

Single runs of an optimised build on an idle machine. The figures are uploads' p99 in ms, and then reads'.

| cores | | calm | coordinator | rack | after | |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | before | 308; 162 | 434; 197 | 2,389; 1,001 | 2,331; 1,582 | |
| 32 | this build, with redelivery off | 597; 208 | 492; 210 | 3,517; 1,716 | 9,233; 3,615 | the first run on its machine |
| 32 | with it | 345; 131 | 324; 155 | 651; 250 | 1,888; 1,225 | |
| 20 | before | 845; 289 | 1,071; 342 | 30,001; 6,417 | 30,001; 4,141 | uploads gave up |
| 20 | with it | 813; 276 | 705; 280 | 892; 386 | 3,698; 2,436 | none did |

## All the nodes made their checkpoints at once

That left a spike of 2 to 4 s, for reads too, about 65 s into every run. Our first guess was the scrub, whose first round began on every node a minute after its start, with 16,000 reads of the ledger. That was so, and it is now spread over 270 s. But it came 15 s too early to be the spike.

Sixty uploads a second for 65 s are about 4,096, and a flash store makes a checkpoint after 4,096 records. Every node gets one for each stripe, so all thousand flushed in the same second. No quorum can go round that, on separate machines either. Each store now draws its limit from 3,072 to 5,120. We inferred that cause from the count, and the spike went with it.

One run on 32 cores, with both and with the other changes of that day:

| p99, ms | calm | coordinator | rack | after |
| --- | --- | --- | --- | --- |
| uploads | 196 | 189 | 258 | 186 |
| reads | 151 | 93 | 205 | 133 |

The worst is 1.36 times the calm's. No upload gave up. The run on 20 cores was not repeated. Each run on this page had one warning from the load's generator, which we didn't keep.

## Stripes that only wait give their memory up

The pool for saving has about 100 MB for each core, and a stripe is charged four times its size. So on [real machines](where-time-goes.md) six cores at 70 MB/s could wait only 2 s for slow nodes, and then refused uploads while they were idle.

At its middle answer, or after a second with none, a stripe now [moves](../crates/client/src/deliver.rs) to the idle half of the pool for slow editors. There it is charged for its payload and the slivers that are still out, which is 1.8 times its size.
By arithmetic a gateway of 4 GB and six cores can then have 900 MB waiting, where it had 150. If the round fails, the stripe takes a whole room again before it encodes.

The first plan was to shrink its share of the same pool. That gains only twice, and a stripe that then needs a whole room would wait for the pool while it held some, so a switch could deadlock them all. It has not been timed on real machines.

## Waits of 5 s and more

[Admission](slow-is-not-full.md) excused at most 3 s of a wait for the slower nodes. It now excuses up to 10 s while less gets done than usual, which is never so in a flood.
And a limit that is too small for the usual rate now doubles towards it, where it gained about a second's worth in each round.

In that page's model, with three seeds each, out of 64 uploads a second:

| for a minute | before: p99, s; refusals; saved a second | the longer excuse | and the quicker growth |
| --- | --- | --- | --- |
| the slower nodes take 5 s | 38–43; 2,664–3,460; 35–38 | 8–12; 0; 57–59 | 9–10; 0; 58–59 |
| 7 s | 44–48; 10,837–11,802; 19–22 | 21–24; 16–162; 47–48 | 16–22; 0; 50–54 |
| 10 s | 50; 9,891–12,892; 14–15 | 48–49; 2,780–4,220; 26–27 | 37–44; 703–1,015; 35–36 |
| a flood of 1.9 times the load: the queue at the nodes, s | 1.5–1.8 | 1.5–1.7 | 2.2–2.3 |
| the capacity falls to half of the load, with tries of 10 s: saved a second | 28–31 | 23–25 | **21–24** |

The middle column's excuse was 12 s. The last row is what it costs: a gateway can't tell such a queue from a wait until its clients time out. With tries of 60 s all 32 are still saved.
Asking that a quarter less gets done than usual kept that row at 27 to 31, but waits of 5 s then starved the cluster as before.

## Left

- **The record of edits costs the coordinators about 1.5 cores at this rate,** from 50 s after a switch. Each of the first volume's 1,000 holders fetches every row, and each page is decoded, encrypted and signed anew, since no two begin at the same row. So it falls in the later phases and not in the calm. Pages that end at agreed rows could be cached.
- A gateway that restarts loses what it has kept, and an absence of over two minutes is healed as before.
- A client that hangs up at the door, with its body unread, is still noticed only once it is let in.
