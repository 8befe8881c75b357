# The figures of release 0.2.0

**A change on 2,000 nodes multiplies uploads' p99 by 2.0, where b7cba580's multiplies it by 9.7 and the aim is 1.3. MinIO is still faster flat out.**

## Method

Release builds of 9be34969 and b7cba580 ran as root on the grid and tmpfs, on two otherwise idle virtual machines of 32 cores, whose memory was touched first. The commands are [as before](fixed-cost-figures.md#method).
Latencies come from `--history`, and count from when a request was due. Every run is below, and its number is its seed, except in `peak` and on Ceph.

- The first machine ran fleet-2000, in turn with b7cba580, and then storm-400 and handoff-20. Under 1% of its time was stolen by its host.
- The second ran the rest. 2 to 12% was stolen in `peak`, 5% in fleet-storm, and at most 2% elsewhere.
- To save time, **these ran side by side,** in namespaces of their own: hard-disks 1 and big-slices; hard-disks 2 and overload; hard-disks 3, hard-storm and overload-disks. The processors were idle for 60% of the time or more. Ceph ran alone, after hard-disks 1.
- hard-disks, big-slices and hard-storm had `--set read-back-turns=8 --set scale-model=true`. Ceph had `STRIPE=16M BACKFILLS=16 CHANGE_S=30`.

**Not run,** for lack of time: a third storm-400 and handoff-20, a second and third run of Ceph or of either overload, busy-change, slow-disks, fleet-peak, `cost`, `peak` on a disk, hard disks with one turn, the profile, and the control plane.
b7cba580 ran only fleet-2000. [The last timing](change-figures.md) has `cost`, which missed most of its bars, and fleet-peak.

## The bars

| | measured | bar | runs | |
| --- | --- | --- | --- | --- |
| fleet-2000: upload p99, change over calm | 2.0, on 500 uploads | 1.3 | 4 | **missed** |
| the same for ranges | 2.1, or 24 ms more | 1.5, or 20 ms | 4 | **missed** |
| fleet-rush: upload p99, change over calm | 8.8 | 2 | 1 | **missed** |
| hard-disks: the same, not pooled | 1.48, 1.33, 1.36 | 1.3 | 3 | **missed** |
| the same for p50 | 1.34, 1.08, 1.44 | 1.3 | 3 | **missed** in two |
| big-slices: the new disk fills at, MB/s | 78 | 90 | 1 | **missed** |
| `peak` over MinIO: up; down | 0.90; 0.81 | 1.3 | 3 | **missed** |
| s5cmd's speed with 1 GB, over MinIO: up; down | 1.03; 0.96 | 1.3 | 1 | **missed** |
| a `get` of 4 GB, over the peak | 0.38 | 0.5 | 1 | **missed** |
| overload: upload p99, recovered over calm | 2.2, on 36 uploads | 2 | 1, cut short | **missed** |
| overload-disks: the same | 1.5 | 2 | 1 | met |
| both: the longest stall, s | 2.1 | 5 | 1 each | met |
| fleet-2000, over b7cba580: calm p50; p99 | 0.37; 0.31 | 0.4 | 4 and 3 | met |
| the slowest upload once newcomers start | 0.07 | 0.2 | 4 and 3 | met |
| the change, s | 16.9 to 19.1, against 18.5 to 20.3 | no longer | 4 and 3 | met |
| storm-400; handoff-20: upload p99, change over calm | 1.12; 1.00 | 1.3 | 2 each | met, on only 323 and 201 uploads |
| their ranges' p99 | 14 ms more; 6 more | 20 ms | 2 each | met |
| fleet-storm; fleet-rush; hard-storm: the change, s | 22; 30; 16 | 42; 45; 39 | 1 each | met |
| fleet-rush: violations; calm p99 | none; 678 ms | none; 1 s | 1 | met |
| hard-disks, calm, the worst run: p99 of uploads; of whole reads; the median disk | 345 ms; 394 ms; 24% busy | 600; 450; 30% | 3 | met |
| hard-disks: new disks fill at, MB/s | 51 to 54 | 50 | 3 | met |
| hard-storm: upload p99, change over calm | 1.32 | 1.5 | 1 | met |
| a `put` of 4 GB, over the peak | 0.98 | 0.5 | 1 | met |
| `put -r`'s time over s5cmd's: frames; sidecars | 1.01; 0.96 | 1 | 1 | level; with `--to`, 1.11; 1.14 |

## Changes

Latencies are p50 / p99 in ms, with the number of uploads in brackets. No request of these runs failed, and only fleet-rush had retries: 62.
None had a warning or a violation, but the time limit interrupted handoff-20's second run after its change.

| run | calm | in the change | slowest | ranges: calm; change | the change, and its bound, s | longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| fleet-2000, 1 | 39 / 105 (209) | 61 / 225 (117) | 236 | 5 / 19; 7 / 52 | 17.5; 42 | 0.5 |
| 2 | 41 / 108 (223) | 56 / 170 (140) | 256 | 7 / 20; 6 / 39 | 19.1; 44 | 0.5 |
| 3 | 44 / 117 (175) | 56 / 152 (107) | 158 | 6 / 21; 8 / 37 | 16.9; 40 | 0.5 |
| 4 | 44 / 110 (209) | 57 / 230 (136) | 234 | 6 / 25; 7 / 32 | 18.7; 45 | 0.5 |
| pooled | 42 / 111 (816) | 57 / 217 (500) | | 6 / 21; 7 / 45 | | |
| fleet-2000 on b7cba580, 1 | 104 / 349 (209) | 478 / 2,806 (139) | 3,118 | 9 / 44; 23 / 719 | 18.5; 42 | 2.7 |
| 2 | 115 / 294 (223) | 496 / 3,407 (155) | 3,847 | 12 / 85; 30 / 468 | 20.3; 45 | 1.9 |
| 3 | 129 / 420 (175) | 483 / 3,619 (124) | 3,934 | 11 / 101; 26 / 1,007 | 19.3; 41 | 2.3 |
| pooled | 115 / 355 (607) | 496 / 3,427 (418) | | 10 / 82; 26 / 847 | | |
| storm-400, 1 | 29 / 85 (209) | 34 / 105 (148) | 106 | 4 / 15; 5 / 26 | 21.9; 42 | 0.1 |
| 2 | 33 / 95 (223) | 37 / 102 (175) | 136 | 5 / 20; 5 / 33 | 23.3; 43 | 0.1 |
| pooled | 30 / 92 (432) | 35 / 103 (323) | | 4 / 19; 5 / 33 | | |
| handoff-20, 1 | 27 / 80 (209) | 35 / 140 (91) | 140 | 4 / 15; 4 / 27 | 11.6; 37 | 0.1 |
| 2 | 30 / 95 (223) | 35 / 92 (110) | 110 | 4 / 21; 4 / 28 | 12.6; 39 | 0.1 |
| pooled | 28 / 93 (432) | 35 / 93 (201) | | 4 / 21; 4 / 27 | | |
| fleet-storm, 1 | 52 / 138 (209) | 119 / 625 (153) | 663 | 6 / 28; 14 / 114 | 21.9; 42 | 0.5 |
| fleet-rush, 1 | 332 / 678 (1,565) | 904 / 5,992 (2,094) | 7,839 | 146 / 322; 315 / 1,136 | 29.8; 45 | 0.7 |
| hard-disks, 1 | 80 / 261 (361) | 107 / 387 (96) | 387 | 4 / 48; 8 / 76 | 13.6; 39 | 0.4 |
| 2 | 85 / 345 (341) | 92 / 460 (89) | 460 | 5 / 57; 7 / 57 | 13.5; 37 | 0.3 |
| 3 | 80 / 248 (337) | 115 / 337 (99) | 574 | 5 / 59; 11 / 65 | 12.6; 36 | 0.6 |
| hard-disks on Ceph | 109 / 499 (394) | 260 / 3,127 (219) | 3,368 | 19 / 78; 27 / 1,792 | 18.7 | 1.1 |
| hard-storm, 3 | 84 / 278 (176) | 134 / 368 (52) | 484 | 5 / 62; 18 / 60 | 16.4; 39 | 0.4 |

handoff-20's first run alone has a ratio of 1.75, since a p99 of 91 uploads is the slowest one.

`scripts/measure-changes --runs 1 --only fleet-2000` passed in 93 s. Its own load generator gave 58 / 173 (167) and 72 / 356 (88): slower uploads than the referee's, and a ratio of 2.06.

## Hard disks

| | new disks fill at, MB/s | % busy, median and worst: calm | stayers in the change | whole reads: calm; change |
| --- | --- | --- | --- | --- |
| hard-disks, 1 | 54 | 24; 27 | 50; 64 | 40 / 310; 85 / 615 |
| 2 | 51 | 24; 26 | 45; 56 | 42 / 394; 63 / 497 |
| 3 | 53 | 22; 24 | 48; 58 | 41 / 305; 58 / 336 |
| Ceph | 37; 51 in its best 10 s | 20; 25 | 57; 70 | 49 / 263; 127 / 2,665 |
| big-slices | 78 | 30; 31 | 46; 55 | 108 / 363; 198 / 549 |
| hard-storm | 45 | 23; 23 | 72; 81 | 46 / 320; 108 / 544 |

Ceph still wins on whole reads' calm p99, on calm disks, and on space: 1.38 times the data. So small a model wrongs it in a change, since all its groups peer at once. Without the first 10 s its uploads took 162 / 1,378.

## Flat out

Shardtide has four gateways. MinIO has 16 servers and no TLS. The kernel's default is BBR, which MinIO keeps, while Shardtide [asks for CUBIC](pacing.md).
Both were slower than in the last timing, when nothing was stolen, so these runs don't show what the later work on bytes gained.

| `peak`, MB/s | up | down | % stolen |
| --- | --- | --- | --- |
| Shardtide | 2,040, 1,789, 1,743 | 4,750, 3,845, 3,904 | 2, 12, 12 |
| MinIO | 2,153, 1,997, 1,960 | 4,848, 4,954, 4,813 | 10, 11, 12 |
| Shardtide, CUBIC on every socket | 1,882 | 4,181 | 7 |
| MinIO, the same | 2,180 | 5,355 | 9 |

| seconds, in one run | 1 GB up; down | 1,000 frames of 2 MB | 3,000 sidecars of 4 KB | 4 GB up; down |
| --- | --- | --- | --- | --- |
| s5cmd on MinIO | 1.44; 0.80 | 2.55 | 2.16 | |
| s5cmd on Shardtide | 1.40; 0.83 | 1.96 | 2.40 | |
| `put` and `get` | | 1.97 | 2.29 | 2.29; 2.68 |
| `put -r --to` | | 2.17 | 2.73 | |

## Overload

| uploads | calm | flood | recovered | requests that failed, as a flood's may | longest stall, s |
| --- | --- | --- | --- | --- | --- |
| overload, 2 | 81 / 353 (36) | 7,943 / 20,001 (2,667) | 122 / 786 (36) | 1,175 | 1.0 |
| overload-disks, 3 | 75 / 247 (47) | 16,494 / 20,001 (2,648) | 102 / 374 (79) | 1,671 | 2.1 |

**overload reported 722 `lost_blob`s, and was not repeated.** A time limit of 180 s, which was too short, interrupted the referee during its final reads. The one example that was printed is a download with status 200 that was cut at that moment.
So the interruption is the likely cause, but those blobs were not read back. overload-disks finished, with no violation.

A mistake in the script that printed the reports lost both runs' MB/s, bytes written, failures by kind and phase, and nodes called dead. Those bars are **unmeasured** here.
