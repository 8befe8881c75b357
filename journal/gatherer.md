# Pulling symbols, or a gatherer

**Each rebuilder pulls its own symbols.** A gatherer makes a quarter of the calls, but moves every byte twice and takes four
times as long.

## Why it was in doubt

Every rebuilder calls every helper, and [what editors feel is calls](storm-control.md). If one node collected the symbols for all
the lost shards of a volume, each helper would have one caller, would need no cache, and one decode would serve everybody.

## What was built

Commit 7216d57 has both. With `STORM_GATHERERS=N`, a node that needs rebuilding surveys nobody, and asks the volume's gatherers.
Each takes one stripe in N, surveys the volume, rebuilds all that nobody has with the usual batches, and sends each holder its
slivers. Gatherers are different nodes for each volume. They and the holders both keep to the repair rate.
N = 1 is one gatherer for each of the 7 volumes, and N = 57 makes nearly every node a gatherer.

## The storm

The same storm serves [second-dimension.md](second-dimension.md) and the end of [storm-control.md](storm-control.md).
400 nodes on tmpfs hold 150 blobs of 1 to 64 MB, 2.25 GB in all, with n = 1,000, f = 100 and a repair rate of 2 MB/s. 32 nodes are
replaced, and 30 of those are killed just after the switch, so 400 MB must be rebuilt. The fullest node has 13.8 MB: T is 6.9 s.

Editors send only 6 uploads and 30 reads a minute, so that the processor time is repair's. Every answer is checked. At the end
every blob is read back and `fsck` must be clean. `scripts/storm-trial`, in the same commit, adds up the nodes' counters once the
last holder is whole. That can be after the change has "finished", since near its bound a change gives up on slow holders.

Other work shared the 32 cores, with a load average of 60 to 1,000. Bytes repeat to within 1%, but trust only large differences in
processor time. Except where noted, the runs were made before that commit was rebased over 01e891f.

## Measured

| each run | pulling | one gatherer a volume (the second rebased) | 57 a volume |
| --- | --- | --- | --- |
| **received for each byte rebuilt** | **1.08, 1.08** | 2.03, 2.03 | 2.08 |
| the most that one node received, MB | 14, 14 | 76, 76 | 14 |
| read by survivors, GB, of 4.9 stored | 4.52, 4.56 | 4.51, 4.50 | 4.51 |
| connections' ends on all nodes | 26,000, 26,086 | **7,160, 7,160** | 102,653 |
| calls, thousands | 194, 195 | **51, 52** | 146 |
| all nodes' CPU, s | 74, 67 | **53, 57** | 118 |
| **until every holder was whole, s** | **9.9, 9.8** | 43.1, 44.3 | 16.9 |

No run had a wrong or failed answer. One more, with a single gatherer, was stopped at the bound with 267 MB rebuilt.

## Why pulling stays

We ask of a rebuild at most 1.25 bytes received for each byte, and of a change at most dead-after + 1.5 T + 5 s, here 20 s.

- **Twice the traffic is inherent.** A byte reaches the gatherer as symbols, and then its holder as a sliver.
- **One gatherer receives what all the volume's rebuilders would,** at one node's rate: 76 MB is 38 s. On 2,000 nodes, 30 crashes
  over 32 volumes come to only about one node's worth each, so the time would be nearly level there. But it grows with the
  crashes, to 6 T at f shards in every volume, where pulling stays at T.
- **Many gatherers mend the time and lose the point.** Everybody then calls everybody, on four times the connections.
- **The disks gain nothing.** The helpers' cache already gives one scan for all.

The gatherer does save about a fifth of the processor time, with its longer idling counted against it. We didn't measure editors' latency
under it. If calls ever matter more than bytes, merging a helper's calls for different volumes saves them without the second trip.
