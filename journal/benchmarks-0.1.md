# Release 0.1 beside Ceph

These runs are superseded. [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

## In short

**The runs below are of earlier commits, and were not repeated.** [Later fixes](cost-of-the-fixes.md) have made small requests slower, and a change about 1.8 times as long. On slow disks a change now keeps its bound, but uploads' p99 during it is five times what it was. On hard disks the latest fixes have added another 20 to 40% to a change.

Uploads of 1 to 64 MB at 400 a minute on 20 nodes, while two nodes are replaced and one of them
crashes. The p99 of three runs pooled, timed alternately on an idle machine with `scripts/compare`:

| | calm, ms | during the change, ms | bytes stored for each byte |
| --- | --- | --- | --- |
| Shardtide (c6068ed) | 170 | 249 | 2.4 |
| Ceph 16, 8+3 | 297 | 5,093 | 1.38 |

That is about 600 uploads in the calm, and 250 in the 13 s that our change takes. The medians were 41 and 52 ms, against Ceph's 78 and 119.
On 400 nodes that share one disk, with 30 crashes, the p99 of eight runs went from 288 ms to 395. On other machines, whose writes slowed
in mid-run ([probably the page cache](page-cache.md#bounding-it)), earlier commits saw it rise four to six times. Flat out, Shardtide reads 3.3 times as fast as Ceph, and uploads to the shared disk 0.92 times as fast.

With 2,000 nodes on 250 VMs, 165 of them leaving and the power cut to 30 mid-handoff, no upload failed and the p99 was 0.93
times that of calm (b26f951, `scripts/fleet-trial change`, one run). On 140 VMs it failed, with stalls of up to 7.3 s (e6a99cb).
The 250 took 1,000 uploads a minute, and not 2,000. With 167 nodes rebuilding on one machine, their connections
swamped it: healing took nearly twice the change's bound, and uploads up to 15 s (037cc5c, `scripts/fleet-trial`; see [real-machines](real-machines.md)).
[benchmarks-machines](benchmarks-machines.md) has every run on separate machines.

## Earlier commits, and Ceph

**Every run here is from before the [latest fixes](bugs),** which have [a cost](cost-of-the-fixes.md) and lengthen each bound.

Release 0.1 (c6068ed), Shardtide's first working version (the baseline, 2914fde) and Ceph 16.2.15, timed alternately with
[`scripts/compare`](#repeating-it) on an idle virtual machine with 32 cores and one disk. An independent load checker makes the traffic and
checks every answer. No run had a violation, a warning or a retry. Blobs are 1 to 64 MB. Shardtide has 1,000
shards, f = 100, TLS between processes and every sync. Ceph has 20 OSDs, 8+3 erasure coding and one S3 gateway, with no TLS or cephx.

**These figures are of one machine.** [Earlier commits](benchmarks-earlier.md) missed the bar for uploads during a change on machines whose
writes slowed in mid-run. That was [probably the page cache](page-cache.md#bounding-it), which is now bounded, and not the disks. This one's didn't slow. The [ledger](benchmarks-ledger.md) and
[fleets of machines](benchmarks-machines.md) have benchmarks of their own.

## A first look at the grid and the new store

One run each of 773f80b on an idle machine, with no violation or warning. They rest on 60 to 900 uploads, and were not timed
alternately with anything, so they are a guide and no more. The rest of this page is of 0.1.

| work | code | upload p99 in ms, calm and in the change | the change, and its bound, in s | received and read for each byte rebuilt |
| --- | --- | --- | --- | --- |
| handoff-20 | grid | 137; 115 | 11; 28 | 4.0; 4.0 |
| storm-400 | grid | 289; 433 | 14; 30 | 9.0; 10.2 |
| fleet-2000, on tmpfs | grid | 234; 552 | 16; 31 | 5.2; 5.1 |
| fleet-2000, on tmpfs | Red Stuff | 163; 371 | 21; 51 | 1.7; 59 |
| slow-disks | grid | 164; 153 | **26; 23** | 4.1; 4.1 |
| hard-disks | grid | 424; 340 | 18; 31 | 4.0; 4.0 |

On slow-disks the repair rate is twice what the disks can do, and they had not yet been measured, so the bound was too short.
On hard-disks the median disk was 34% busy when calm, whole reads had a p99 of 614 and 499 ms, and no node took over 271 MB.
New disks filled at **43 MB/s**, where 50 are wanted. On a machine that was busy with other work, fleet-2000 on the grid collapsed before its change.

## The bars

Throughputs are medians of three runs. Latencies are in ms and pool the runs, with the number of requests in brackets.
The aim was 1,000 under each p99, and the three rounds beside Ceph fall short of that. A ratio to calm also holds if the difference is under 50 ms.

| work | bar | measured | |
| --- | --- | --- | --- |
| handoff-20: upload p99, change over calm | at most 2, aiming for 1.2 | 228 (1,069) over 165 (2,374): 1.38; eleven runs had 0.96 to 1.52, and one **2.4**; with no change 1.14; baseline 1.14 | met, but not the aim |
| the same for range reads | at most 2 | 14 (1,121) over 17 (2,360): 0.82 | met |
| storm-400: upload p99, change over calm | at most 2, aiming for 1.2 | 395 (1,153) over 288 (1,652): 1.37; the eight runs had 1.07 to 1.74; baseline 2.6 | met, but not the aim |
| the same for range reads | at most 2 | 35 (1,145) over 15 (1,533): 2.3; baseline 20 | met, as 20 ms more |
| frozen-node: upload p99, silent over calm | at most 2 | 139 (1,611) over 153 (1,065): 0.91 | met |
| the same for reads | at most 2 | ranges 18 (1,581) over 15 (998): 1.2; whole 82 (1,875) over 70 (1,269): 1.2 | met |
| fleet-2000 on tmpfs: upload p99, change over calm | at most 2 | 433 (1,130) over 159 (1,663): 2.7; the eight runs had 1.9 to 5.0 | **missed** |
| calm upload p50 on 2,000 nodes, on tmpfs | 3 times that on 20 | 36 (98) against 18 (100): 2.0, in one run of each | met |
| handoff-20: upload p99 in the change | a fifth of Ceph's | 249 (259) against 5,093 (244) in the same 13 s: a 20th | met |
| handoff-20, calm: upload p50 and p99 | no more than Ceph's | 41 and 170 (606) against 78 and 297 (621) | met |
| handoff-20, calm: whole-read p50 | no more than Ceph's | 14 (715) against 25 (730) | met |
| peak uploads on tmpfs | twice Ceph's | 2,288 MB/s against 1,003: 2.28 times; the rounds had 2.32, **1.50** and 2.12; baseline 1.26 | met by the medians |
| peak uploads on disk | Ceph's, or 80% of the disk's rate over 2.4 | 783 MB/s against Ceph's 855; the disk's 966 asks for 322; baseline 812 | met by the disk's rate |
| peak reads | 1.5 times Ceph's | 6,292 MB/s against 1,920: 3.3 times | met |
| ingest: CPU for each GB | 0.75 of Ceph's | 20.3 s against 23.3: 0.87; baseline 0.70 | **missed** |
| one 4 GB upload, on tmpfs | half the peak | 1,549 MB/s of 2,288: 0.68 | met |
| one 4 GB download, on tmpfs | half the peak | 1,709 MB/s of 5,960: 0.29 | **missed** |
| reads with f shards gone | half of healthy | 4,770 MB/s of 6,187: 0.77 | met |
| rebuilding a node, with no limit | 3 times copying it | 2.68 s against 2.66 | met |

![Upload latency through a change on 20 nodes, for the baseline, Shardtide and Ceph](benchmarks/handoff-20.svg)

Two nodes join, two leave, and one of those crashes. Shardtide's runs end when its change has finished.

![Upload latency through a change on 400 nodes, for the baseline and Shardtide](benchmarks/storm-400.svg)

Both plots pool the first three runs of each system, in bins of 3 s. The next is one run of each size, on tmpfs.

![Latency and CPU time of an upload on 20, 200 and 2,000 nodes](benchmarks/uploads.svg)

## Where Ceph wins

- **Space.** It stores 1.38 times the data, and Shardtide 2.4 (more with small blobs).
- **Uploads to one shared disk,** by 1.09 times in peak and 1.14 in ingest. Shardtide writes 1.7 times as many bytes, so on slower disks Ceph has won by up to 1.9.

On 20 nodes the baseline gets through a change as well as the release does. What has been gained since shows on 400 nodes, in reads, and in uploads flat out on tmpfs.

## Why bars are missed

The profiles are of other runs, and are in the journal.

- **CPU.** 2.4 times an upload's size is encrypted, decrypted, checksummed and written, and copying memory costs far more than the erasure code.
  The figure includes an `fsck` at the end, about a tenth of it, which Ceph isn't charged for ([the profile](upload-path.md#what-the-processor-does-now)).
- **One download.** The serial step is the editor's one TCP connection, so it didn't gain when the peak did. Larger buffers help, but would let each slow reader
  hold 9 MB, so we don't use them ([journal](read-path.md)).
- **fleet-2000.** 2,000 processes share 32 cores, and the slowest uploads come while the helpers of a rebuild wake and scan. A third of that work
  [is now gone](rebuild-order.md), but not enough. With as many nodes [on 35 machines](benchmarks-machines.md#a-stall-after-the-switch-on-2000-nodes) the ratio was 1.05 (c91b5e0).

## Every run

Latencies are p50/p99 in ms, with the number of requests in brackets. A run's number is its seed. Runs 1 to 3 are the alternating rounds, the second in the
opposite order; the release then went on alone. "Traffic" is the bytes received for each byte rebuilt. The last two columns describe the machine during the
change: how long its disk took over a write, and how much of its CPU the host withheld. A pooled row has the medians of these.

### handoff-20

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 36/261 (209) | 4/26 (221) | 12/75 (246) | 71/266 (88) | 3/34 (87) | 12/78 (100) | 13.3 | 1.01 | 2.1 | 0 |
| baseline, 2 | 39/154 (223) | 4/11 (172) | 14/86 (242) | 40/202 (104) | 3/10 (85) | 19/129 (123) | 14.0 | 1.00 | 1.6 | 0 |
| baseline, 3 | 43/202 (174) | 4/15 (196) | 17/92 (227) | 51/230 (76) | 4/44 (91) | 24/102 (80) | 12.4 | 1.01 | 1.7 | 0 |
| **baseline, pooled** | 40/202 (606) | 4/12 (589) | 14/85 (715) | 51/230 (268) | 4/34 (263) | 18/118 (303) | 13.3 | 1.01 | 1.7 | 0 |
| c6068ed, 1 | 40/182 (209) | 4/11 (221) | 12/76 (246) | 62/254 (83) | 4/52 (84) | 13/146 (91) | 13.0 | 1.01 | 2.5 | 0 |
| c6068ed, 2 | 43/172 (223) | 4/38 (172) | 15/81 (242) | 51/249 (102) | 4/33 (84) | 16/81 (123) | 13.8 | 1.00 | 2.4 | 0 |
| c6068ed, 3 | 38/156 (174) | 4/26 (196) | 14/114 (227) | 43/175 (74) | 3/9 (88) | 20/65 (80) | 12.2 | 1.00 | 1.9 | 0 |
| c6068ed, 4 | 39/132 (205) | 4/80 (180) | 15/79 (245) | 49/183 (107) | 3/13 (110) | 17/82 (117) | 14.3 | 1.01 | 2.0 | 0 |
| c6068ed, 5 | 32/167 (195) | 4/12 (213) | 15/67 (241) | 30/211 (96) | 3/27 (85) | 10/55 (115) | 13.6 | 1.00 | 1.8 | 0 |
| c6068ed, 6 | 34/157 (216) | 3/9 (179) | 13/68 (241) | 39/237 (92) | 3/25 (90) | 14/60 (125) | 13.6 | 1.01 | 1.9 | 0 |
| c6068ed, 7 | 33/127 (200) | 3/12 (167) | 12/57 (226) | 36/145 (85) | 4/9 (104) | 14/71 (104) | 14.1 | 1.00 | 1.6 | 0 |
| c6068ed, 8 | 31/116 (227) | 3/8 (200) | 9/74 (247) | 33/176 (78) | 3/8 (88) | 15/83 (105) | 13.9 | 1.00 | 2.3 | 0 |
| c6068ed, 9 | 39/158 (185) | 3/19 (198) | 13/65 (238) | 31/186 (96) | 4/11 (90) | 14/66 (106) | 13.1 | 1.00 | 1.5 | 0 |
| c6068ed, 10 | 36/245 (165) | 3/8 (222) | 13/70 (239) | 33/235 (85) | 3/35 (98) | 13/69 (99) | 12.2 | 1.00 | 1.7 | 0 |
| c6068ed, 11 | 35/136 (204) | 4/10 (193) | 12/61 (246) | 37/328 (90) | 3/12 (88) | 12/62 (105) | 12.8 | 1.00 | 2.1 | 0 |
| c6068ed, 12 | 38/172 (171) | 3/10 (219) | 12/51 (241) | 33/178 (81) | 4/17 (112) | 15/68 (126) | 13.9 | 1.01 | 1.8 | 0 |
| **c6068ed, 1 to 3 pooled** | 41/170 (606) | 4/26 (589) | 14/79 (715) | 52/249 (259) | 4/17 (256) | 16/81 (294) | 13.0 | 1.00 | 2.4 | 0 |
| **c6068ed, pooled** | 37/165 (2,374) | 4/17 (2,360) | 13/69 (2,879) | 39/228 (1,069) | 3/14 (1,121) | 14/73 (1,296) | 13.6 | 1.00 | 1.9 | 0 |
| Ceph, 1 | 92/340 (199) | 7/58 (194) | 30/146 (245) | 109/4,337 (303) | 8/4,336 (245) | 25/4,248 (365) |  |  | 0.6 | 0 |
| Ceph, 2 | 77/272 (193) | 6/18 (186) | 24/107 (251) | 82/3,849 (264) | 6/3,973 (282) | 24/4,296 (324) |  |  | 0.5 | 0 |
| Ceph, 3 | 73/279 (229) | 6/17 (178) | 20/100 (234) | 84/4,177 (286) | 6/3,966 (270) | 25/5,031 (371) |  |  | 0.5 | 0 |
| **Ceph, pooled** | 78/297 (621) | 6/29 (558) | 25/107 (730) | 91/4,177 (853) | 7/3,980 (797) | 25/4,737 (1,060) |  |  | 0.5 | 0 |

Ceph's rows cover 43 s from the change's start.

### calm-20

The control: handoff-20's traffic and bytes, with no change.

| run | calm: uploads | ranges | whole reads | later: uploads | ranges | whole reads |
| --- | --- | --- | --- | --- | --- | --- |
| c6068ed, 1 | 31/131 (209) | 3/10 (221) | 10/52 (246) | 33/169 (123) | 3/10 (127) | 9/56 (147) |
| c6068ed, 2 | 31/123 (223) | 3/14 (172) | 13/72 (242) | 40/155 (142) | 3/9 (118) | 13/59 (165) |
| c6068ed, 3 | 35/161 (174) | 3/10 (196) | 13/65 (227) | 32/147 (117) | 4/11 (141) | 16/68 (122) |
| c6068ed, 4 | 37/116 (205) | 3/16 (180) | 14/56 (245) | 38/156 (144) | 3/30 (154) | 14/75 (152) |
| c6068ed, 5 | 38/182 (195) | 4/12 (213) | 16/75 (241) | 35/178 (133) | 3/16 (119) | 11/76 (164) |
| c6068ed, 6 | 32/146 (216) | 3/15 (179) | 11/62 (241) | 39/151 (122) | 3/11 (132) | 13/55 (165) |
| **c6068ed, pooled** | 34/148 (1,222) | 3/12 (1,161) | 13/66 (1,442) | 35/169 (781) | 3/16 (791) | 13/66 (915) |

### storm-400

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 82/374 (209) | 3/27 (222) | 19/145 (246) | 119/1,328 (144) | 4/559 (140) | 37/806 (163) | 20.9 | 1.14 | 2.2 | 0 |
| baseline, 2 | 83/300 (223) | 3/30 (172) | 23/98 (242) | 118/749 (162) | 5/419 (129) | 38/749 (181) | 21.2 | 1.13 | 2.3 | 0 |
| baseline, 3 | 93/303 (174) | 4/28 (196) | 21/86 (228) | 106/813 (115) | 9/557 (132) | 39/813 (117) | 18.6 | 1.17 | 2.3 | 0 |
| **baseline, pooled** | 84/336 (606) | 4/28 (590) | 21/123 (716) | 116/876 (421) | 6/557 (401) | 38/806 (461) | 20.9 | 1.14 | 2.3 | 0 |
| c6068ed, 1 | 83/318 (209) | 3/12 (222) | 14/73 (246) | 110/351 (146) | 3/20 (144) | 18/121 (171) | 21.4 | 1.05 | 2.5 | 0 |
| c6068ed, 2 | 77/219 (223) | 3/17 (172) | 14/66 (242) | 113/330 (156) | 3/24 (125) | 18/148 (174) | 20.8 | 1.05 | 2.6 | 0 |
| c6068ed, 3 | 83/282 (174) | 3/15 (197) | 16/64 (229) | 92/302 (128) | 4/35 (149) | 20/96 (135) | 20.4 | 1.06 | 2.7 | 0 |
| c6068ed, 4 | 102/303 (206) | 4/25 (180) | 18/63 (245) | 104/395 (182) | 4/41 (192) | 19/102 (183) | 24.0 | 1.05 | 2.5 | 0 |
| c6068ed, 5 | 89/231 (195) | 3/15 (215) | 15/69 (242) | 95/360 (138) | 4/48 (122) | 16/153 (169) | 20.1 | 1.05 | 2.6 | 0 |
| c6068ed, 6 | 105/280 (218) | 4/14 (179) | 17/81 (243) | 122/488 (135) | 4/38 (142) | 25/192 (177) | 20.7 | 1.05 | 3.0 | 0 |
| c6068ed, 7 | 101/305 (200) | 3/15 (168) | 17/64 (227) | 105/434 (142) | 4/22 (139) | 19/169 (172) | 21.1 | 1.05 | 2.8 | 0 |
| c6068ed, 8 | 84/285 (227) | 3/14 (200) | 13/58 (247) | 96/334 (126) | 4/38 (132) | 19/109 (174) | 20.9 | 1.05 | 2.5 | 0 |
| **c6068ed, 1 to 3 pooled** | 80/265 (606) | 3/15 (591) | 14/66 (717) | 105/333 (430) | 4/33 (418) | 18/121 (480) | 20.8 | 1.05 | 2.6 | 0 |
| **c6068ed, pooled** | 91/288 (1,652) | 3/15 (1,533) | 15/70 (1,921) | 103/395 (1,153) | 4/35 (1,145) | 19/136 (1,355) | 20.8 | 1.05 | 2.6 | 0 |

### frozen-node

| run | calm: uploads | ranges | whole reads | silent: uploads | ranges | whole reads |
| --- | --- | --- | --- | --- | --- | --- |
| c6068ed, 1 | 33/165 (133) | 3/33 (140) | 11/62 (153) | 34/140 (199) | 3/19 (208) | 14/71 (240) |
| c6068ed, 2 | 32/127 (143) | 3/9 (113) | 10/85 (170) | 37/130 (222) | 3/29 (177) | 16/75 (237) |
| c6068ed, 3 | 36/129 (109) | 3/10 (138) | 13/84 (150) | 37/132 (182) | 4/14 (199) | 27/88 (199) |
| c6068ed, 4 | 38/111 (138) | 3/15 (122) | 15/83 (167) | 36/139 (211) | 4/12 (212) | 22/88 (230) |
| c6068ed, 5 | 44/209 (120) | 4/21 (142) | 14/72 (153) | 27/145 (210) | 4/11 (190) | 14/78 (252) |
| c6068ed, 6 | 33/137 (147) | 3/8 (111) | 11/56 (167) | 33/121 (191) | 3/12 (201) | 15/75 (240) |
| c6068ed, 7 | 45/143 (131) | 4/19 (93) | 13/51 (153) | 38/163 (196) | 4/14 (205) | 17/112 (223) |
| c6068ed, 8 | 35/150 (144) | 4/26 (139) | 11/70 (156) | 32/124 (200) | 3/18 (189) | 15/78 (254) |
| **c6068ed, pooled** | 37/153 (1,065) | 3/15 (998) | 12/70 (1,269) | 34/139 (1,611) | 4/18 (1,581) | 17/82 (1,875) |

### fleet-2000, on tmpfs

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c6068ed, 1 | 42/159 (209) | 4/32 (225) | 21/108 (249) | 78/458 (144) | 6/130 (137) | 40/358 (166) | 20.6 | 1.57 | 0.4 | 0 |
| c6068ed, 2 | 44/149 (223) | 5/56 (173) | 22/186 (245) | 91/751 (168) | 8/85 (124) | 46/530 (188) | 21.6 | 1.53 | 1.0 | 0 |
| c6068ed, 3 | 39/181 (175) | 4/25 (199) | 21/105 (229) | 66/432 (117) | 7/79 (138) | 44/483 (122) | 18.8 | 1.62 | 0.0 | 0 |
| c6068ed, 4 | 42/168 (209) | 4/28 (182) | 21/117 (247) | 67/433 (166) | 6/52 (179) | 32/513 (175) | 22.3 | 1.50 | 1.0 | 0 |
| c6068ed, 5 | 45/136 (199) | 4/26 (218) | 21/115 (245) | 91/493 (147) | 8/127 (133) | 43/341 (179) | 21.2 | 1.56 | 0.0 | 0 |
| c6068ed, 6 | 40/163 (218) | 4/45 (181) | 22/144 (246) | 64/309 (130) | 5/69 (135) | 32/304 (171) | 20.2 | 1.53 | 0.0 | 0 |
| c6068ed, 7 | 48/163 (201) | 4/57 (174) | 26/134 (229) | 62/342 (136) | 5/67 (130) | 30/376 (164) | 20.1 | 1.52 | 1.0 | 0 |
| c6068ed, 8 | 42/145 (229) | 4/27 (205) | 21/143 (247) | 81/314 (122) | 7/89 (133) | 35/276 (172) | 20.8 | 1.53 | 1.0 | 0 |
| **c6068ed, pooled** | 43/159 (1,663) | 4/33 (1,557) | 22/134 (1,937) | 75/433 (1,130) | 6/85 (1,109) | 37/376 (1,337) | 20.7 | 1.53 | 0.7 | 0 |

### Throughput and CPU

In the order of the rounds, with the median in bold. `disk` gave 966, 1,009 and 867 MB/s over 20 GB, and no 4 GB of that was under 775.

| work | baseline | c6068ed | Ceph |
| --- | --- | --- | --- |
| `peak`: uploads, MB/s | 843; 718; **812** | **783**; 804; 767 | **855**; 838; 914 |
| `peak`: reads, MB/s | 4,086; 3,458; **3,813** | **6,292**; 6,566; 6,173 | **1,920**; 1,715; 2,252 |
| `peak@tmpfs`: uploads, MB/s | **1,268**; 1,571; 1,195 | 2,327; 1,496; **2,288** | **1,003**; 994; 1,081 |
| `peak@tmpfs`: reads, MB/s | 3,962; **3,801**; 3,500 | 6,294; **5,960**; 5,643 | 1,754; **1,701**; 1,552 |
| `ingest`: uploads, MB/s | 941; 618; **855** | 839; 729; **773** | 935; **885**; 859 |
| `ingest`: CPU seconds for each GB | 14.5; 22.0; **16.2** | 18.2; **20.3**; 21.4 | **23.3**; 23.4; 22.7 |
| `one-4gb@tmpfs`: up, MB/s |  | 1,782; 1,365; **1,549** |  |
| `one-4gb@tmpfs`: down, MB/s |  | 1,803; 1,690; **1,709** |  |
| `f-gone`: healthy, MB/s |  | 6,711; **6,187**; 5,781 |  |
| `f-gone`: with f shards gone, MB/s |  | 5,255; **4,770**; 4,348 |  |
| `copy-rebuild`: a node copied, s |  | 2.13; **2.66**; 2.68 |  |
| `copy-rebuild`: a node rebuilt, s |  | 2.99; 2.43; **2.68** |  |

In those rounds the baseline took less CPU for `ingest` than the release, twice of three times. Whichever of the two ran straight after Ceph had the worse figure. So we ran four
more pairs without Ceph, each leading in turn. The release gave 739, 776, 766 and 808 MB/s, for 19.1, 17.7, 18.5 and 15.4 s, and the baseline 677, 699, 739 and 738, for 19.7, 18.9, 19.1 and 18.8.
They are about level.

A fresh virtual machine is slow to touch its memory for the first time, so the baseline first ran `ingest` as a warm-up: 623 MB/s on disk, and 1,482 on tmpfs.

On another machine 5d6a45a, two small fixes earlier, had one round. For the baseline, Ceph and 5d6a45a it gave 913, 888 and 833 MB/s
in `peak`, and 1,644, 1,037 and 2,332 on tmpfs; 938, 822 and 772 in `ingest`, for 16.3, 23.6 and 18.3 CPU seconds a GB; and in handoff-20 an upload p99 of 144, 195 and 100 ms calm, and 161, 3,725 and 137 changing.
Three more pairs of `ingest` there gave 855, 949 and 933 MB/s (15.9, 14.7 and 15.3 s) against the baseline's 855, 843 and 423 (15.9, 15.1 and 16.5).

## Repeating it

`KIT` is the directory of the independent load checker, with its workloads and the scripts that run
Ceph. It isn't part of this repository. You need Go, Python 3.10, and Debian's `ceph-mon ceph-mgr
ceph-osd radosgw ceph-common curl jq openssl`. It takes an hour and a half. The figures are of Red Stuff, so give the kit's workloads `"code": "redstuff"`.

```sh
git worktree add /tmp/old 2914fde
(cd /tmp/old && cargo build --release && cp target/release/shardtide /tmp/baseline)
cargo build --release && cp target/release/shardtide /tmp/main
old=/tmp/baseline new=/tmp/main compare="scripts/compare $KIT /tmp/runs"

scripts/compare $KIT /tmp/warm-up $old ingest ingest@tmpfs
for order in $old,ceph,$new $new,ceph,$old $old,ceph,$new; do $compare $order disk peak@tmpfs peak ingest handoff-20; done
for order in $old,$new $new,$old $old,$new; do $compare $order storm-400; done
for round in 1 2 3; do $compare $new frozen-node fleet-2000@tmpfs one-4gb@tmpfs f-gone copy-rebuild; done
$compare $new uploads-{20,200,2000}@tmpfs
scripts/compare /tmp/runs series > journal/benchmarks/series.txt
scripts/plot journal/benchmarks/series.txt journal/benchmarks

# Enough for 1,000 uploads under each p99 of a change.
for round in {4..8}; do $compare $new handoff-20 storm-400 frozen-node fleet-2000@tmpfs; done
for round in {9..12}; do $compare $new handoff-20; done
for round in {1..6}; do $compare $new calm-20; done
scripts/compare /tmp/runs            # pooled
```

## The ledger

The two benchmarks below are 0.1's figures. They have one coordinator, 2,000 nodes that are only names, and PostgreSQL's files in memory, on a very busy machine.

### By distance

    TMPDIR=/dev/shm cargo bench -p coordinator --bench ledger -- distances 0.5 2 30

| a coordinator's round trip to the primary | 0.5 ms | 2 ms | 30 ms |
| --- | --- | --- | --- |
| it commits a blob in | 5.4 / 21 | 8.8 / 16 | 95 / 172 |
| meanwhile one beside the primary does in | 3.3 / 8.8 | 3.6 / 17 | 8.1 / 73 |
| it certifies a second, 256 in flight | 6,105 | 3,695 | 1,493 |

### Failover

    TMPDIR=/dev/shm cargo bench -p coordinator --bench ledger -- failover 1 2.5 4 6

Here there is a synchronous standby. With the primary silent, a blob was saved 0.13 to 0.26 s after the standby's promotion, in each
of five runs. [The journal](ledger-distance.md) has these two as they were before 023fe74 and dcd6a6c.
