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

## Hard disks

The referee's `hard-disks`, 40 emulated disks under Red Stuff, ran once, on f8b56d3. That has [change-18](bugs/change-18.md), but not the later fixes to reading back.

**The change took 91.2 s against a bound of 78.8 s, which is the violation `change_overdue`.** There was no other, no request failed, and `fsck` was clean.
Upload p50 and p99 were 263 and 836 ms when calm, and 570 and 2,256 ms during the change.

The referee warned that uploads stopped early, at its limit on bytes, so the end of the change had less load than was meant. The cores waited about 400 s in all for their host.
6b9345b was not run here. [change-4](bugs/change-4.md#measured) has a run without reading back, which was late too, and the bug is [storm-1](bugs/storm-1.md).

## A far ledger

The case of [ledger-3](bugs/ledger-3.md), with all three coordinators 90 ms from the ledger, which is three times what is allowed, and 400 blobs to delete.
Each build ran three such clusters side by side. One client uploads 1 KB at a time, so a cluster's figure is of few uploads: 3 to 6 while deleting.

| | 6b9345b | f8b56d3 |
| --- | --- | --- |
| Median upload, with nothing to delete | 0.56 s (0.55 to 0.56) | **1.12 s** (1.11 to 1.12) |
| Longest upload, with nothing to delete | 1.03 s (0.83 to 1.21) | 1.57 s (1.38 to 1.76) |
| Longest upload, while deleting | 22.2 s (21.7 to 24.8) | **1.89 s** in all three |
| Uploads refused, while deleting | 7 of 11 | none of 15 |
| The 400 blobs | none deleted after 53 to 66 s | all deleted in 6 to 8 s |

The stall is gone, but at that distance an ordinary upload takes twice as long as it did, and all three runs are still over the case's limit of 1.5 s. Which fix added the time was not found.

## Later builds

The same way, on another idle machine. On `handoff-20` the change took 25.6 s (25.5 to 37.5) on 792a0ca, of a bound of 65.6, and 14.2 s (14.1 to 17.9) on 6b9345b. Neither had a violation or a warning.
The whole run took 1.6 times the processor time, and lasted 1.4 times as long. Latencies were not kept.

### Slow disks

The referee's `slow-disks`, under Red Stuff: flash of 25 MB/s that editors keep 60% busy.

| | 6b9345b | ee99f49 |
| --- | --- | --- |
| Until the successors are ready | **not in 120 s,** in all three | 93 s (87 to 104) |
| The bound | 37 s | 192 s (188 to 210) |
| Upload p99, calm | 310 ms (284 to 430) | 369 ms (355 to 405) |
| Upload p50, during the change | 189 ms (167 to 249) | **454 ms** (444 to 487) |
| Upload p99, during the change | 528 ms (504 to 965) | **2,679 ms** (2,613 to 3,286) |
| The longest stall of uploads | 0.3 s (0.3 to 0.6) | 1.3 s (1.3 to 1.5) |
| Violations | `change_overdue`, in all three | none. One run retried eight 503s |

6b9345b gave up on its sound successors at 75 s. Now they get ready, and the stayers read back, so the disks are 93% busy where they were 85%. Editors pay for that.

## Since d0dc5ecb

Release builds of d0dc5ecb and eefe1dd4 ran in turn on an idle virtual machine of 32 cores, three times each, with the same `handoff-20` and the same starts as above.

| | d0dc5ecb | eefe1dd4 |
| --- | --- | --- |
| Upload p50, calm | 85 ms (74 to 101) | 95 ms (81 to 97) |
| Upload p99, calm | 225 ms (212 to 243) | 244 ms (228 to 263) |
| Upload p50, during the change | 79 ms (75 to 81) | 82 ms (65 to 88) |
| Upload p99, during the change | 226 ms (186 to 308) | 214 ms (160 to 218) |
| The change | 18.0 s (17.9 to 18.2) | 18.0 s (17.9 to 18.0) |
| Its bound | 65.6 s | 65.6 s |
| Violations, warnings, failures and retries | none | none |
| A node's start, until it has joined | 141 ms (130 to 171) | **203 ms** (186 to 219) |
| The whole run, with the `put -r` before the starts | 153 s (151 to 158) | **177 s** (175 to 180) |

Only the last two differ by more than their ranges. Which step of the run has grown was not measured. `put` now reads each file twice.
In an earlier series, 8fcf5a16's change took 17.8 s twice and 23.4 s once, where d0dc5ecb's took 17.5 to 17.9.

### Four workloads, on both codes

d0dc5ecb against eceaadbf, in turn on an idle machine of 32 cores. No run of 24 had a violation or a warning. A row is of one run of each build, but for `hard-storm`,
the only one on emulated hard disks: there it is the median of four runs under Red Stuff, and the mean of two on the grid.

| workload | code | the change, s | upload p99 when calm, ms | upload p99 in the change, ms |
| --- | --- | --- | --- | --- |
| `handoff-20` | Red Stuff | 17.9 → 18.1 | 150 → 137 | 124 → 124 |
| `handoff-20` | grid | 12.0 → 11.9 | 130 → 145 | 106 → 119 |
| `storm-400` | Red Stuff | 23.6 → 22.5 | 265 → 238 | 487 → 237 |
| `storm-400` | grid | 19.4 → 19.5 | 223 → 222 | 245 → 283 |
| `deleting-in-a-change` | Red Stuff | 28.2 → 28.2 | 145 → 136 | 162 → 168 |
| `deleting-in-a-change` | grid | 22.9 → 22.5 | 132 → 233 | 198 → 179 |
| `hard-storm` | Red Stuff | 48.7 → **67.9** | 669 → **915** | 1,150 → **1,803** |
| `hard-storm` | grid | 24.4 → **28.9** | 653 → 768 | 672 → **928** |

**On hard disks a change takes 20 to 40% longer, and uploads' p99 during it is 40 to 60% higher.** Under Red Stuff the two builds' ranges don't overlap.
Each disk makes about one more flush for an upload (23.3 a second, from 19.5), which is the likely cause. Which fix added it was not measured.
Earlier, in three noisy runs of `deleting-in-a-change`, p99 had risen by 29% for uploads and 49% for deletes.

## After 0.2.0

a807bacb against 1d0c96a1, as release builds, in turn, three times each, on an idle virtual machine of 32 cores. Each run has a `local up` on the grid and in memory.
Requests come one at a time, and a run's figure is the median of 40, or of 20 for 16 MB and of 3 for plans. S3's are from boto3. The change retires one node. The table has the median run in ms, and the range.

| | 20 nodes, before | after | 1,000 nodes, before | after |
| --- | --- | --- | --- | --- |
| upload of 1 MB by ID | 12.6 (12.4 to 14.5) | 13.0 (11.8 to 13.8) | 28.5 (27.8 to 34.4) | 28.2 (27.8 to 28.3) |
| S3 put of 1 MB | 18.6 (18.5 to 20.9) | **22.4** (20.6 to 22.8) | 37.6 (34.7 to 39.0) | **44.2** (43.3 to 44.5) |
| S3 overwrite of 16 MB | 79 (77 to 83) | 84 (83 to 85) | 94 (89 to 99) | 98 (95 to 99) |
| S3 delete | 8.9 (7.5 to 9.1) | **12.1** (11.9 to 12.8) | 18.1 (17.3 to 18.5) | **27.3** (25.9 to 27.8) |
| `epoch plan` | 2.5 (2.1 to 2.6) | 3.6 (3.2 to 3.9) | 19.5 (15.0 to 21.3) | 21.0 (19.6 to 21.1) |
| a change | 2,322 (2,064 to 2,578) | 2,322 (2,077 to 2,573) | 4,815 (4,754 to 4,835) | 5,075 (5,074 to 5,333) |

The fixes were timed together. By reading, most of S3's cost is the round that [attests](two-ledgers.md) each edit. It is synced, so real disks will add to it. The change's quarter of a second on 1,000 nodes was not traced.

### With the vote on the date, and without the narrow set

a807bacb against 3ddd0065, in the same way, by `scripts/measure-requests`. Its time for a plan includes the command's start.

| | 20 nodes, before | after | 1,000 nodes, before | after |
| --- | --- | --- | --- | --- |
| upload of 1 MB by ID | 13.5 (12.2 to 14.8) | 12.2 (12.0 to 13.5) | 32.7 (31.4 to 34.6) | 46.8 (36.4 to 100.1) |
| S3 put of 1 MB | 20.7 (19.3 to 21.5) | 21.3 (19.8 to 24.3) | 39.0 (35.4 to 44.7) | 60.1 (55.3 to 141.5) |
| S3 overwrite of 16 MB | 82.4 (75.8 to 82.7) | 87.4 (78.2 to 129.2) | 90.2 (89.4 to 94.4) | 111.2 (109.4 to 200.3) |
| S3 delete | 9.5 (8.2 to 9.5) | 14.5 (11.0 to 25.3) | 20.1 (16.5 to 20.7) | 43.8 (39.5 to 88.1) |
| `epoch plan` | 12.0 (11.8 to 12.1) | 14.2 (10.3 to 20.5) | 35.0 (32.6 to 35.5) | 39.0 (33.7 to 50.6) |
| a change | 2,580 (2,073 to 2,588) | 2,072 (2,061 to 2,189) | 4,819 (4,790 to 5,055) | 4,754 (4,740 to 5,290) |

The machine was not quiet. Its processors waited 422 s for the host in the new program's first run, which has nearly all the worst figures, and 1 to 45 s in the others.
A whole run took 227 to 320 s of processor, where it took 188 to 204. The fixes were timed together. By reading, what 1,000 nodes have lost since the table above is mostly the [narrow set](mark-replicas.md#given-up).

### With all the fixes

a807bacb against d0635879, in the same way. The processors waited 1 to 10 s for the host.

| | 20 nodes, before | after | 1,000 nodes, before | after |
| --- | --- | --- | --- | --- |
| upload of 1 MB by ID | 15.8 (13.6 to 16.9) | 16.1 (13.9 to 17.0) | 34.1 (33.0 to 34.3) | **42.3** (42.0 to 44.1) |
| S3 put of 1 MB | 23.1 (21.2 to 23.6) | **26.9** (25.8 to 27.7) | 42.9 (41.8 to 44.9) | **60.5** (56.9 to 65.1) |
| S3 overwrite of 16 MB | 82.9 (77.5 to 91.5) | **92.4** (92.1 to 93.0) | 97.4 (89.2 to 101.4) | **112.1** (106.1 to 123.5) |
| S3 delete | 8.1 (7.5 to 8.7) | **16.4** (15.2 to 16.7) | 21.3 (20.3 to 22.3) | **46.0** (43.1 to 49.0) |
| `epoch plan` | 9.7 (9.5 to 11.0) | **16.1** (13.1 to 16.3) | 39.1 (37.7 to 40.6) | **48.0** (43.1 to 50.3) |
| a change | 2,074 (2,068 to 2,325) | 1,830 (1,829 to 2,842) | 4,818 (4,551 to 4,858) | 4,866 (4,582 to 5,392) |

A whole run took 251 to 276 s of processor, where it took 200 to 228. The fixes were timed together. Neither `put --to` nor a repeated upload was timed.
