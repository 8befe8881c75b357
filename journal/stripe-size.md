# The size of a stripe

**Problem.** A stripe is what a gateway holds in memory, codes, sends to every holder and has
certified. Small ones start flowing sooner and need less memory. Large ones mean fewer calls, syncs
and records, and longer symbols. `MOST_PAYLOAD` began as a guess of 24 MB.

**Tried.** 6 MB (4faf90b), 12 MB (a2b7e39), 24 MB (477e261) and 48 MB (55fc284), timed alternately on
an idle 32-core machine with `scripts/compare`. One run each, with the same arrivals, and with the
calm of handoff-20 and storm-400 cut to 15 s. A p99 rests on 70 to 170 requests, so it is the slowest
or the next: trust the medians and the CPU seconds.

| | 6 MB | 12 MB | 24 MB | 48 MB |
| --- | --- | --- | --- | --- |
| **20 nodes** | | | | |
| peak on tmpfs: uploads, MB/s | 1,345 | 1,833 | 1,720 | 1,657 |
| peak on tmpfs: reads, MB/s | 4,704 | 4,579 | 4,539 | 4,340 |
| one 4 GB blob on tmpfs: up, down, MB/s | 791, 915 | 889, 881 | 932, 964 | 940, 920 |
| the gateway's memory for that, MB | 235 | 411 | 521 | 845 |
| handoff-20: calm upload p50 / p99, ms | 38 / 141 | 51 / 137 | 53 / 158 | 41 / 240 |
| handoff-20: the same in the change | 39 / 139 | 56 / 178 | 42 / 171 | 52 / 225 |
| handoff-20: the nodes' CPU, s | 67 | 63 | 53 | 52 |
| **400 nodes (storm-400)** | | | | |
| calm upload p50 / p99, ms | 146 / 756 | 142 / 736 | 100 / 354 | 100 / 428 |
| the same in the change | 548 / 2,020 | 213 / 622 | 115 / 319 | 127 / 390 |
| range read p99 in the change, ms | 226 | 73 | 56 | 95 |
| the change, s | 22.8 | 15.8 | 16.6 | 17.0 |
| the nodes' CPU for each GB stored, s | 124 | 93 | 75 | 70 |
| bytes on disk for each byte | 2.59 | 2.48 | 2.45 | 2.44 |
| **40 PB, by arithmetic** | | | | |
| stripes for the ledger to record, billions | 6.9 | 3.5 | 1.7 | 0.84 |
| a symbol, bytes | 8 | 16 | 32 | 66 |
| a primary sliver, which is one disk read, KB | 7.2 | 14 | 29 | 59 |
| the nodes' indexes, as a share of the data | 2.2% | 1.1% | 0.6% | 0.3% |

The machine's host was short of CPU at times during the four runs on 400 nodes, and we don't know
in which. CPU seconds and bytes on disk put the sizes in much the same order as the latencies.

**Chosen: 24 MB.** On 20 nodes smaller stripes have a slightly better tail, since a blob's stripes
are coded side by side. But a stripe costs a call and a sync on every holder, so on 400 nodes they
lose clearly, and a fleet has 1,000 holders. 48 MB would halve the stripes in the ledger, which is
the one reason to take it. It was no faster anywhere that matters, had a worse upload p99 in all
four phases, and takes 1.6 times the memory for a large transfer, so a gateway admits fewer.

**What didn't depend on it.** One stream ran at 800 to 950 MB/s at every size, although its window
is counted in stripes. So its limit was something serial, and not the window.
