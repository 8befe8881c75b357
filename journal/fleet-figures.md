# Requests and changes on a large fleet, timed again

This times everything from b7cba580 to 34c4b416 together. Since [the last timing](fixed-cost-figures.md) came [three rounds](three-rounds.md), [the control plane](control-plane.md) and [a gentler change](change-at-scale.md).
**An upload takes 0.4 to 0.5 of the processor time that it did, where the aim was 0.35. A change on 2,000 nodes multiplies uploads' p99 by 4.7, where the aim was 1.3.**

## Method

Release builds ran in turn, b7cba580 first, three times each, on the grid and tmpfs, on an otherwise idle virtual machine of 32 cores.
The commands are [as before](fixed-cost-figures.md#method), with the round's number as the seed. A round was `cost` on 1,000 nodes without its requests of 64 MB, then fleet-2000, then fleet-peak.
34c4b416 then ran fleet-2000 with a patch, and once each handoff-20 and storm-400. Each workload ran whole, with its final checks. Every run is below.

**The machine was noisy, and more so for b7cba580.** "Stolen" is the share of the processors' time that the host withheld. b7cba580's calm p50 / p99 was 178 / 646 ms here, and has been about 120 / 350 to 420 on another such machine.
Against those the calm's ratios would be about 0.5, which misses. Its change took 19 to 27 s at the last timing, and 26 to 53 here.

fleet-rush and the control plane's benchmark were planned, and dropped for lack of time. fleet-storm, busy-change, a machine's replacement, a cold start, hard disks and S3 were not part of this. Later commits were not timed.

## The bars

Figures are medians of the three runs, unless they are pooled. No change of 34c4b416 has the 500 uploads that its p99 should rest on.

| | b7cba580 | 34c4b416 | ratio | bar | |
| --- | --- | --- | --- | --- | --- |
| CPU ms, a put of 1 MB | 851 | 354 | 0.42 | 0.35 | **missed** |
| a put of 16 MB | 963 | 492 | 0.51 | 0.35 | **missed** |
| a get of 16 MB | 221 | 206 | 0.93, within the noise | 0.5 | **missed** |
| a 404 | 192 | 54 | 0.28 | 0.5 | met |
| latency in ms, a lone put of 1 MB | 64.1 | 33.5 | 0.52 | 0.5 | **missed** |
| of 16 MB | 88.8 | 59.6 | 0.67 | 0.5 | **missed** |
| fleet-peak: uploads a second | 40.9 | 80.4 | 2.0 | 2.5 | **missed** |
| fleet-2000, calm: upload p50, pooled | 178 | 63 | 0.35 | 0.4 | met, on this machine |
| p99, pooled | 646 | 187 | 0.29 | 0.4 | met, on this machine |
| fleet-2000: upload p99, change over calm, pooled | 43 | 4.7 | | 1.3 | **missed** |
| the same for ranges | 21 | 3.1, or 103 ms more | | 1.5, or 20 ms more | **missed** |
| the slowest upload once newcomers start, ms | 8,372 | 857 | 0.10 | 0.2 | met |
| the change, s | 35.2 | 17.2 | 0.49 | no longer | met |
| runs with a violation | 2 | 0 | | none | met |
| storm-400: upload p99, change over calm | not run | 1.43 | | 1.3 | **missed**, in one run |
| the same for ranges | not run | 14 ms more | | 20 ms more | met, in one run |
| handoff-20: upload p99, change over calm | not run | 1.05 | | 1.3 | met, in one run |
| the same for ranges | not run | 13 ms more | | 20 ms more | met, in one run |

## Changes

Latencies are p50 / p99 in ms, with the number of uploads in brackets. Rows are of fleet-2000, but for the last two.

| run | calm | in the change | p99, change over calm | slowest | ranges: calm; change | the change, and its bound, s | longest stall, s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b7cba580, 1 | 164 / 751 (210) | 8,485 / 29,310 (356) | 39 | 39,874 | 15 / 107; 231 / 2,244 | **53.4; 45** | **19.1** | 8% |
| 2 | 175 / 533 (223) | 1,548 / 5,123 (207) | 9.6 | 5,441 | 18 / 114; 76 / 1,081 | 26.2; 45 | 4.2 | 8% |
| 3 | 212 / 767 (176) | 2,087 / 8,284 (270) | 11 | 8,372 | 16 / 138; 173 / 2,939 | 35.2; 43 | **7.8** | 15% |
| pooled | 178 / 646 (609) | 3,141 / 27,688 (833) | 43 | | 16 / 117; 166 / 2,441 | | | |
| 34c4b416, 1 | 67 / 185 (209) | 238 / 958 (120) | 5.2 | 1,045 | 8 / 39; 18 / 153 | 17.2; 42 | 0.8 | 8% |
| 2 | 57 / 163 (223) | 100 / 705 (144) | 4.3 | 706 | 8 / 54; 10 / 132 | 19.0; 44 | 0.7 | 3% |
| 3 | 67 / 221 (175) | 132 / 718 (105) | 3.2 | 857 | 8 / 48; 15 / 102 | 16.1; 40 | 0.4 | 5% |
| pooled | 63 / 187 (607) | 139 / 870 (369) | 4.7 | | 8 / 48; 15 / 151 | | | |
| with the patch, 1 | 69 / 196 (209) | 159 / 1,055 (137) | 5.4 | 1,351 | 8 / 44; 15 / 234 | 18.5; 42 | 0.7 | 9% |
| 2 | 58 / 169 (223) | 109 / 439 (133) | 2.6 | 448 | 9 / 37; 9 / 55 | 18.1; 44 | 0.8 | 2% |
| 3 | 66 / 192 (175) | 171 / 692 (110) | 3.6 | 703 | 8 / 44; 18 / 134 | 16.9; 41 | 0.6 | 6% |
| pooled | 65 / 190 (607) | 137 / 860 (380) | 4.5 | | 8 / 44; 13 / 165 | | | |
| 34c4b416, handoff-20, 1 | 38 / 124 (209) | 48 / 130 (91) | 1.05 | 130 | 4 / 20; 4 / 33 | 11.6; 37 | 0.1 | 1% |
| 34c4b416, storm-400, 2 | 41 / 108 (223) | 50 / 154 (175) | 1.43 | 155 | 5 / 19; 5 / 33 | 22.9; 43 | 0.2 | 1% |

The violations are in bold: a change past its bound, and two stalls of over 5 s. b7cba580's first run also had two retries, and it sets that program's pooled p99 in the change.
No run, here or of fleet-peak, had a failed request or a warning, and `fsck` found no blob degraded or unreadable.

**The patch stays out.** It is [repair-scheduling](patches/repair-scheduling.patch), with `LONG=4000 SHORT=100`: time slices of 4 ms for repair and 0.1 ms for coordinators.
Its pooled p99 is the same, so the 1.4 of its one earlier run did not repeat. Its `SCHED_IDLE` was not run.
Over those six runs the change's p99 follows the stolen time, and not the patch: from 439 ms at 2% to 1,055 at 9%. The seeds differ too, so that may not be the cause.

## fleet-peak

No run had a violation. Uploads a second count those that began in the phase.

| run | uploads a second | MB/s | p50 / p99 ms | reads, MB/s | p50 / p99 ms | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| b7cba580, 1 | 42.5 | 219 | 1,541 / 2,452 | 680 | 468 / 1,338 | 5% |
| 2 | 40.9 | 198 | 1,552 / 3,392 | 509 | 562 / 1,527 | 8% |
| 3 | 37.3 | 187 | 1,719 / 4,189 | 519 | 555 / 1,586 | 12% |
| 34c4b416, 1 | 80.4 | 423 | 775 / 1,395 | 919 | 337 / 995 | 9% |
| 2 | 89.1 | 450 | 697 / 1,344 | 1,056 | 293 / 680 | 4% |
| 3 | 76.8 | 396 | 798 / 1,462 | 958 | 301 / 910 | 9% |

## A lone request on 1,000 nodes

The three runs are in order. CPU is of the whole cluster, net of idle. At most 2% was stolen.

| | CPU ms: b7cba580 | 34c4b416 | p50 ms: b7cba580 | 34c4b416 | packets, median |
| --- | --- | --- | --- | --- | --- |
| put, 1 MB | 892, 851, 798 | 354, 352, 387 | 64.7, 64.1, 55.0 | 31.8, 34.5, 33.5 | 6,883 → 3,982 |
| put, 16 MB | 1,065, 963, 809 | 492, 447, 570 | 95.8, 88.8, 73.5 | 59.6, 54.9, 64.4 | 7,181 → 4,301 |
| get, 1 MB | 140, 143, 125 | 124, 125, 139 | 14.5, 14.2, 12.1 | 13.7, 13.7, 14.5 | 2,314 → 2,251 |
| get, 16 MB | 246, 221, 206 | 206, 169, 227 | 33.6, 31.1, 27.1 | 31.4, 30.4, 31.7 | 3,092 → 2,950 |
| a 404 | 179, 205, 192 | 54, 46, 61 | 100.7, 100.8, 100.8 | 12.0, 11.5, 12.8 | 3,723 → 1,003 |
| idle, each second | 2,377, 2,381, 2,089 | 1,129, 1,258, 1,037 | | | 4,280 → 5,049 |

Nodes still take two thirds of a 16 MB put: 306 to 395 ms, where they took 612 to 824.
