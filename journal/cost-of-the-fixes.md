# What the fixes cost

Release builds of 6b9345b, from before the fixes, and of c12a3de, which has most of them, ran in turn on an idle machine of 32 cores, three times each.
A figure is the median of the three runs, with their range. The machine was virtual, and no run is left out.

## Uploads and a change

The referee's `handoff-20`: 400 uploads a minute, of 1 to 64 MB, on 20 nodes. Two join, two leave, and one of those crashes during the handoff.
A run has 171 calm uploads and 85 to 337 during the change, so its p99 is one of its slowest few.

| | 6b9345b | c12a3de |
| --- | --- | --- |
| Upload p50, calm | 63 ms (61 to 78) | 78 ms (72 to 81) |
| Upload p99, calm | 231 ms (222 to 464) | 238 ms (229 to 242) |
| Upload p50, during the change | 63 ms (53 to 88) | 56 ms (53 to 246) |
| Upload p99, during the change | 209 ms (172 to 249) | 172 ms (169 to **1,903**) |
| The change | 14.2 s (14.2 to 20.1) | **26.2 s** (25.2 to 47.7) |
| Its bound | 51.2 s | 64.6 s |
| Violations, warnings, failures and retries | none | none |

The change takes 1.8 times as long, and its bound has grown too. That is expected of [change-4](bugs/change-4.md), by which every change reads back all that is stored.

One run of c12a3de was bad: it has the worst of each of that build's figures for the change. The machine's cores waited 60 s in all for their host in that run,
against 5 to 30 s in the other five. That may be the cause, but it was not shown to be.

## An idle cluster

`local up` with its defaults, so 20 nodes. One client made 300 requests of each kind, 10 ms apart, on one connection. Then it stored 210 blobs of 10 MB
and 1,890 of 1 KB, which left about 325 MB on a node. Five nodes were killed and started, one at a time and with a warm page cache, and a run's figure is their median.

| | 6b9345b | c12a3de |
| --- | --- | --- |
| 404, p50 | 4.5 ms (4.3 to 5.0) | 7.4 ms (6.4 to 7.8) |
| 404, p99 | 5.9 ms (5.5 to 9.1) | 13.0 ms (10.6 to 14.8) |
| Upload of 1 KB, p50 | 11.1 ms (11.0 to 12.3) | 14.6 ms (13.8 to 15.3) |
| Upload of 1 KB, p99 | 33.7 ms (33.6 to 34.2) | 49.9 ms (44.9 to 50.1) |
| A node's start, until it listens | 80 ms (64 to 81) | **452 ms** (402 to 610) |
| A node's start, until it has joined | 96 ms (85 to 106) | 475 ms (425 to 639) |

All of these are worse by more than their ranges. The slowest start took 0.93 s to listen, against 0.15 s. The starts came right after the uploads.
How their time grows with the data was not measured, nor which fix each cost belongs to.
