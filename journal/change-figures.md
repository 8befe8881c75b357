# Changes, bytes and hard disks, timed together

This times what came after [the last timing](fleet-figures.md), such as the work on [a change's slowest uploads](tail-latency.md) and [long runs](long-runs.md).
**A change on 2,000 nodes multiplies uploads' p99 by 1.8, where it was 4.7 and the aim is 1.3. MinIO is still faster, and a lone upload on 20 nodes has gained nothing.**

## Method

Release builds ran on the grid and tmpfs, on two otherwise idle virtual machines of 32 cores, whose memory was touched first. The commands are [as before](fixed-cost-figures.md#method).
Workloads ran whole, with their final checks. Latencies come from `--history`, and count from when a request was due. The seed is 1 unless a row gives another; `peak` kept its own. Every run is below.

- **The first machine** ran b7cba580 and 476ad11b in turn. Its host withheld up to 43% of the processors' time ("stolen"), and those slow runs used up the time for most others.
- **The second** ran 144ef41e, which no longer [paces editors](full-processors.md), with b7cba580 or MinIO in turn where a table has them. Under 1% was stolen.

So only fleet-2000 and `peak` have three runs or more. The rest are a guide. **Not run:** hard-storm, slow-disks, Ceph, hard disks with one turn, `peak` with four gateways or on a disk,
fleet-rush, busy-change, a machine's replacement, the control plane's benchmark, and S3. Later commits were not timed.

## The bars

Figures are of 144ef41e, but for `cost` on 1,000 nodes, which is of 476ad11b.

| | measured | bar | runs | |
| --- | --- | --- | --- | --- |
| fleet-2000: upload p99, change over calm | 1.8, on 512 uploads | 1.3 | 4 | **missed** |
| storm-400: the same | 1.45 | 1.3 | 1 | **missed** |
| hard-disks: the same | 1.75 | 1.3 | 1 | **missed** |
| big-slices: the new disk fills at, MB/s | 80 | 90 | 1 | **missed** |
| `peak` over MinIO, with one gateway: up; down | 0.83; 0.74 | 1.3 | 3 | **missed** |
| 20 nodes, over b7cba580: CPU of a put of 64 MB | 0.99 | 0.65 | 1 | **missed** |
| latency of a put of 16 MB; of 64 | 0.96; 1.06 | 0.6 | 1 | **missed** |
| 1,000 nodes, over b7cba580: CPU of a put of 1 MB; of 16 | 0.43; 0.48 | 0.35 | 1 | **missed** |
| their latency | 0.55; 0.66 | 0.5 | 1 | **missed** |
| CPU of a get of 16 MB | 0.74 | 0.5 | 1 | **missed** |
| 4,000 nodes start cold on 12 cores, s | 28 | 20 | 1 | **missed** |
| 1,000 nodes, over b7cba580: CPU of a 404 | 0.24 | 0.5 | 1 | met |
| fleet-peak, over b7cba580: uploads a second | 3.1 | 2.5 | 1 | met |
| fleet-2000, over b7cba580: calm p50; p99 | 0.27; 0.28 | 0.4 | 4 and 1 | met† |
| the slowest upload once newcomers start | 0.03 | 0.2 | 4 and 1 | met† |
| the change, s | 16 to 20, against 25 | no longer | 4 and 1 | met† |
| handoff-20: upload p99, change over calm; on Red Stuff | 1.22; 1.08 | 1.3 | 1 | met |
| ranges' p99 in the change: fleet-2000; storm-400; handoff-20 | 13 ms more; 11 more; 12 less | 20 ms more | 4; 1; 1 | met |
| fleet-storm: the change, s | 21 | 42 | 1 | met |
| hard-disks, calm: p99 of uploads; of whole reads; the median disk | 265 ms; 307 ms; 25% busy | 600; 450; 30% | 1 | met |
| hard-disks: upload p50, change over calm; new disks fill at | 1.18; 54 MB/s | 1.3; 50 | 1 | met |

† Not in turn: this is against b7cba580's best run on the first machine, from which 9% was stolen. Against its calm of 120 / 350 ms on a quieter machine, the calm's ratios are 0.38 and 0.34.

## Changes

Latencies are p50 / p99 in ms, with the number of uploads in brackets. A row that names no workload is of fleet-2000.

| program and seed | calm | in the change | ratio | slowest | ranges: calm; change | the change, and its bound, s | longest stall, s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b7cba580, 1 | 1,344 / 10,393 (214) | 60,001 / 60,090 (12) | | 60,207 | 130 / 2,397; 1,705 / 7,205 | **stopped at 240 s, with no report** | | 43% |
| 2 | 6,772 / 15,801 (246) | 21,193 / 52,260 (329) | 3.3 | 53,484 | 343 / 1,492; 436 / 2,443 | **61.0; 50** | **26.0** | 32% |
| 3 | 165 / 428 (176) | 1,147 / 9,492 (183) | 22 | 10,134 | 14 / 142; 59 / 4,930 | 25.4; 44 | **8.9** | 9% |
| 476ad11b, 1 | 427 / 1,857 (214) | 356 / 3,721 (140) | 2.0 | 4,551 | 83 / 552; 41 / 2,024 | 18.9; 44 | 1.0 | 38% |
| 2 | 462 / 1,199 (252) | 9,061 / 16,811 (315) | 14 | 19,120 | 107 / 470; 2,966 / 23,641 | 42.3; 48 | 2.8 | 42% |
| 3 | 44 / 142 (175) | 53 / 175 (105) | 1.2 | 176 | 6 / 24; 7 / 35 | 16.4; 40 | 0.4 | 1% |
| 4 | 46 / 116 (209) | 61 / 197 (146) | 1.7 | 218 | 6 / 23; 8 / 30 | 19.4; 45 | 0.5 | 0 |
| 5 | 46 / 133 (199) | 67 / 244 (121) | 1.8 | 262 | 6 / 28; 8 / 48 | 17.6; 42 | 0.6 | 0 |
| pooled | 89 / 1,299 (1,049) | 175 / 15,965 (827) | 12 | | 12 / 434; 21 / 20,140 | | | |
| 144ef41e, 1 | 45 / 114 (209) | 67 / 223 (121) | 2.0 | 226 | 6 / 26; 7 / 55 | 17.9; 42 | 0.5 | 0 |
| 2 | 46 / 120 (223) | 59 / 203 (138) | 1.7 | 247 | 7 / 28; 8 / 36 | 18.8; 44 | 0.5 | 0 |
| 3 | 44 / 109 (175) | 57 / 200 (105) | 1.8 | 273 | 6 / 24; 7 / 33 | 16.3; 40 | 0.5 | 0 |
| 4 | 46 / 125 (209) | 59 / 212 (148) | 1.7 | 277 | 6 / 37; 8 / 40 | 19.8; 45 | 0.5 | 0 |
| pooled | 45 / 120 (816) | 61 / 213 (512) | 1.8 | | 6 / 27; 7 / 40 | | | |
| 144ef41e, fleet-storm | 47 / 128 (209) | 89 / 502 (146) | 3.9 | 541 | 6 / 28; 10 / 63 | 21.0; 42 | 0.5 | 0 |
| storm-400 | 32 / 92 (209) | 40 / 133 (147) | 1.45 | 143 | 4 / 21; 6 / 32 | 21.8; 42 | 0.1 | 0 |
| handoff-20 | 29 / 97 (209) | 37 / 118 (85) | 1.22 | 118 | 4 / 36; 4 / 24 | 11.3; 37 | 0.1 | 0 |
| handoff-20 on Red Stuff | 37 / 119 (209) | 42 / 128 (122) | 1.08 | 134 | 3 / 22; 4 / 20 | 17.3; 63 | 0.1 | 0 |
| hard-disks | 83 / 265 (361) | 98 / 464 (96) | 1.75 | 464 | 4 / 56; 8 / 61 | 13.7; 38 | 0.3 | 0 |

Violations are in bold, and all are b7cba580's. Its second run also had 70 retries, and stopped uploading at the workload's limit of bytes.
No run of 476ad11b or 144ef41e on this page had a violation, a failed request or a warning, and `fsck` found no blob degraded or unreadable.

**476ad11b's second run had 462 retries, and ranges that were slower than in any run of b7cba580.** The pace may be the cause. It was not traced, and 144ef41e was never short of processors here, so these runs don't show that it does better.

## Hard disks

hard-disks and big-slices ran **at the same time,** each on emulated disks of its own, with `--set read-back-turns=8 --set scale-model=true`. Together they took a third of the processors' time.

| | new disks fill at, MB/s | % busy, median and worst: calm | stayers in the change | newcomers | whole reads: calm; change | the change, and its bound, s |
| --- | --- | --- | --- | --- | --- | --- |
| hard-disks | 54 | 25; 27 | 48; 58 | 68 | 37 / 307; 74 / 411 | 13.7; 38 |
| big-slices | 80 | 29; 31 | 39; 47 | 87 | 117 / 356; 161 / 324 | 17.8; 27 |

## Flat out

`peak` has one gateway, though the bar allows four. MinIO (2025-01-20) has 16 servers that all take requests, 12 + 4 coding, and no TLS. The uploads last only 3 to 4 s.

| `peak`, MB/s | up | down |
| --- | --- | --- |
| MinIO | 2,524, 2,658, 2,633 | 5,459, 5,916, 5,873 |
| 144ef41e | 2,030, 2,181, 2,173 | 4,320, 4,322, 4,448 |

| fleet-peak | uploads a second | MB/s | p50 / p99 ms | reads, MB/s | p50 / p99 ms | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| b7cba580, on the first machine | 32 | 161 | 1,981 / 5,998 | 254 | 1,219 / 2,983 | 25% |
| b7cba580 | 50 | 255 | 1,272 / 2,051 | 770 | 401 / 1,167 | 0 |
| 144ef41e | 154 | 849 | 384 / 763 | 1,695 | 183 / 415 | 0 |

## A lone request

CPU is of the whole cluster, net of idle. Under 1% was stolen. To save time, `cost` left out 64 MB on 1,000 nodes (476ad11b), and 1 MB on 20 (144ef41e).
On 20 nodes a time limit of 100 s, which was too short, cut off both programs' 404s and 144ef41e's get of 64 MB.

| | CPU ms: b7cba580 | newer | p50 ms: b7cba580 | newer | packets |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes: put, 1 MB | 758 | 325 | 51.2 | 28.4 | 6,685 → 4,153 |
| put, 16 MB | 947 | 453 | 76.5 | 50.7 | 7,250 → 4,518 |
| get, 1 MB | 163 | 121 | 13.3 | 13.2 | 2,302 → 2,290 |
| get, 16 MB | 253 | 186 | 31.0 | 23.6 | 3,039 → 2,986 |
| a 404 | 225 | 54 | 100.9 | 9.2 | 3,742 → 1,137 |
| idle, each second | 1,880 | 1,143 | | | 4,147 → 4,494 |
| 20 nodes: put, 16 MB | 148 | 148 | 45.9 | 43.9 | 1,299 → 1,114 |
| put, 64 MB | 551 | 548 | 89.8 | 95.2 | 4,502 → 3,810 |
| get, 16 MB | 72 | 71 | 25.4 | 21.5 | 897 → 821 |
| get, 64 MB | 289 | | 87.2 | | 2,772 |

## A cold start

`taskset -c 0-11 shardtide local up --detach --nodes 4000 --gateways 4 --coordinators 3` took 28.0 s. The last node's settings were written at 16 s, and the first committee came at 24.
The first coordinator's log called no node unwell, but it had dropped lines that came too fast.

## Summary of the other figures

A new hard disk fills at 54 MB/s in hard-disks, and at **80** in big-slices, where the bar is 90. Those two ran once, side by side, on emulated disks, with `--set read-back-turns=8 --set scale-model=true`.

Flat out on 20 nodes with one gateway (`peak`), **MinIO is faster.** It ran in turn, three times, with 16 servers and no TLS:

| MB/s: the median, and the range | up | down |
| --- | --- | --- |
| Shardtide | 2,170 (2,030 to 2,180) | 4,320 (4,320 to 4,450) |
| MinIO | 2,630 (2,520 to 2,660) | 5,870 (5,460 to 5,920) |

Flat out with blobs of 1 to 16 MB (fleet-peak), 2,000 nodes take 154 uploads a second, and read 1,700 MB/s, in one run.
A lone request on 1,000 nodes costs this, by one run of `cost` on 476ad11b:

| | put, 1 MB | put, 16 MB | get, 1 MB | get, 16 MB | a 404 |
| --- | --- | --- | --- | --- | --- |
| latency, ms | 28 | 51 | 13 | 24 | 9 |
| the whole cluster's CPU, ms | 325 | 453 | 121 | 186 | 54 |

    TMPDIR=/dev/shm $KIT/cost target/release/shardtide 1000 --code grid
