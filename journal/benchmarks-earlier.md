# Earlier benchmarks

Every timed run from before [the release's](benchmarks-0.1.md), newest first. The systems, the checker and the commands are the same, but each
section had another virtual machine, so only the figures within one compare. The checker found no violation in any of them.

- Below the first section, "this version" is 10ea54e, which ran three times beside the baseline and Ceph, and 61dacaf, three small fixes later, which ran handoff-20
  twelve times alone. **In two of those twelve the disk slowed, and uploads missed their bar.** Some bars were timed at 037cc5c.
- The second and third rounds of 10ea54e's comparison were slower than the first for all three systems, by up to a half.

## With huge pages: 1a81059

Three rounds of `scripts/compare KIT OUT baseline,ceph,1a81059 peak@tmpfs peak ingest handoff-20`, and of `storm-400` without Ceph, with the second round in the opposite
order. No run of 1a81059 had a violation or a retry. Latencies are in ms, and **no p99 here rests on 1,000 requests**.

**These uploads are slow because of huge pages,** which this machine's host was slow to supply. We [found that later](huge-pages.md), and the release uses none.

| work | bar | measured | |
| --- | --- | --- | --- |
| handoff-20: upload p99, change over calm | at most 2 | 179 over 339: 0.53; baseline 0.80 | met, but the calm's tail is poor |
| the same for range reads | at most 2, or 50 ms more | 34 over 7 | met |
| storm-400: upload p99, change over calm | at most 2 | 1,389 over 225: 6.2; the runs had 1.4, 8.3 and 0.9; baseline 5.0, at 19,640 | **missed** |
| the same for range reads | at most 2, or 50 ms more | 23 over 11 | met |
| handoff-20: upload p99 in the change | a fifth of Ceph's | 179 against 4,400 in the same 13 s | met |
| handoff-20, calm: upload p50; whole-read p50 | no more than Ceph's | 23 against 55; 9 against 17 | met |
| handoff-20, calm: upload p99 | no more than Ceph's | 339 against 225 | **missed** |
| peak uploads on tmpfs | twice Ceph's | 1,488 MB/s against 1,330: 1.12 times | **missed** |
| peak uploads on disk | Ceph's, or 80% of the disk's rate over 2.4 | 176 MB/s against Ceph's 951; the disk's 847 asks for 282; **baseline 374** | **missed** |
| peak reads | 1.5 times Ceph's | 8,152 MB/s against 2,996: 2.7 times | met |
| ingest: CPU for each GB | 0.75 of Ceph's | 58.1 s against 18.8: 3.1 times; **baseline 28.9** | **missed** |
| frozen-node, one run: upload and range p99, silent over calm | at most 2 | 376 over 544; 26 over 25 | met |
| fleet-2000 on tmpfs, one run: upload p99, change over calm | at most 2 | 536 over 402: 1.33 | met |

**On this disk 1a81059 uploaded flat out at half the baseline's rate, for twice its CPU.** At 10ea54e, on the other machine, they were level. Its last
fixes weren't the cause: `peak`, run alternately, gave 486, 278 and 238 MB/s at cb0f4e1, and 421, 472 and 314 at 1a81059. What ran just before matters a great deal, as those show.
Four more on disk gave 571 and 390 (1a81059), 707 (cb0f4e1) and 830 (baseline); on tmpfs, 2,389 and 2,960, 1,396 and 2,140, and 982 and 1,410.

The "first tries" are rounds that we broke off to look into that. They are not pooled, and in the last table they are in brackets. [The columns](#every-run) are as below.

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 26/331 (209) | 3/113 (221) | 11/246 (246) | 30/419 (83) | 3/57 (84) | 8/177 (91) | 13.15 | 1.01 | 1 | 0 |
| baseline, 2 | 30/480 (223) | 3/58 (172) | 13/489 (242) | 31/144 (104) | 3/27 (85) | 12/133 (123) | 13.92 | 1 | 1.3 | 0 |
| baseline, 3 | 34/1,097 (174) | 3/38 (196) | 14/111 (227) | 40/489 (77) | 3/113 (91) | 18/313 (80) | 12.23 | 1 | 1.2 | 0 |
| **baseline, pooled** | 30/527 (606) | 3/88 (589) | 13/285 (715) | 32/419 (264) | 3/39 (260) | 13/176 (294) | 13.15 | 1 | 1.2 | 0 |
| baseline, first try 1 | 37/651 (209) | 3/67 (221) | 15/527 (246) | 50/2,632 (96) | 3/274 (93) | 16/334 (111) | 14.6 | 1.01 | 1.2 | 1 |
| baseline, first try 2 | 30/558 (223) | 3/37 (172) | 14/113 (242) | 26/143 (102) | 3/22 (84) | 11/67 (119) | 13.75 | 1 | 1.1 | 0 |
| 1a81059, 1 | 23/578 (209) | 3/7 (221) | 8/58 (246) | 29/179 (83) | 3/25 (82) | 9/49 (91) | 13.11 | 1.01 | 1.1 | 0 |
| 1a81059, 2 | 22/172 (223) | 3/8 (172) | 9/36 (242) | 26/195 (102) | 3/63 (83) | 10/60 (118) | 13.69 | 1 | 1.3 | 0 |
| 1a81059, 3 | 26/313 (174) | 3/7 (196) | 10/41 (228) | 23/130 (74) | 3/105 (88) | 11/41 (79) | 12.2 | 1 | 1.1 | 0 |
| **1a81059, pooled** | 23/339 (606) | 3/7 (589) | 9/45 (716) | 28/179 (259) | 3/34 (253) | 10/60 (288) | 13.11 | 1 | 1.1 | 0 |
| 1a81059, first try 1 | 28/582 (209) | 3/7 (221) | 8/54 (246) | 30/214 (83) | 3/6 (82) | 8/77 (91) | 13.09 | 1.01 | 0.9 | 0 |
| 1a81059, first try 2 | 24/215 (223) | 3/30 (172) | 10/50 (242) | 27/265 (102) | 3/34 (83) | 11/49 (118) | 13.69 | 1 | 1 | 0 |
| Ceph, 1 | 52/216 (182) | 4/13 (180) | 18/62 (218) | 55/3,343 (264) | 5/2,740 (263) | 16/3,264 (346) |  |  | 0.4 | 0 |
| Ceph, 2 | 49/218 (188) | 5/17 (194) | 14/69 (217) | 65/4,315 (278) | 5/4,220 (255) | 19/4,021 (314) |  |  | 0.4 | 0 |
| Ceph, 3 | 61/238 (183) | 6/23 (185) | 19/79 (223) | 72/3,334 (285) | 6/2,709 (281) | 23/2,519 (357) |  |  | 0.4 | 0 |
| **Ceph, pooled** | 55/225 (553) | 5/17 (559) | 17/76 (658) | 64/3,365 (827) | 5/2,964 (799) | 19/3,247 (1,017) |  |  | 0.4 | 0 |
| Ceph, first try 1 | 62/254 (185) | 5/12 (185) | 16/81 (226) | 75/12,556 (280) | 5/2,729 (316) | 20/3,365 (351) |  |  | 0.4 | 0 |
| Ceph, first try 2 | 62/223 (181) | 5/15 (195) | 19/78 (239) | 76/3,985 (251) | 6/3,175 (272) | 22/3,844 (333) |  |  | 0.4 | 0 |

And storm-400, where the checker retried 379 requests of the baseline's second run:

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 117/3,561 (209) | 4/2,399 (222) | 40/2,742 (246) | 274/1,817 (159) | 7/1,241 (159) | 51/1,696 (186) | 23.09 | 1.14 | 4.8 | 3 |
| baseline, 2 | 102/470 (223) | 4/110 (172) | 36/382 (242) | 886/20,619 (372) | 44/12,972 (296) | 128/15,728 (424) | 51.01 | 1.63 | 3 | 2 |
| baseline, 3 | 256/4,691 (174) | 18/4,573 (196) | 90/8,874 (228) | 315/5,968 (243) | 6/4,848 (253) | 36/7,265 (271) | 34.58 | 1.32 | 4.8 | 1 |
| **baseline, pooled** | 123/3,919 (606) | 5/2,736 (590) | 42/5,198 (716) | 338/19,640 (774) | 9/10,997 (708) | 59/14,537 (881) | 34.58 | 1.32 | 4.8 | 2 |
| baseline, first try 1 | 86/393 (209) | 4/24 (222) | 23/148 (247) | 150/1,222 (150) | 5/614 (147) | 34/466 (172) | 21.94 | 1.16 | 4.2 | 1 |
| 1a81059, 1 | 76/261 (209) | 3/10 (222) | 12/48 (247) | 117/364 (156) | 4/18 (155) | 16/100 (179) | 22.72 | 1.05 | 2.8 | 2 |
| 1a81059, 2 | 78/180 (223) | 3/11 (172) | 12/48 (242) | 276/1,493 (185) | 3/40 (143) | 13/411 (203) | 23.92 | 1.05 | 7.1 | 1 |
| 1a81059, 3 | 72/254 (174) | 3/11 (197) | 13/49 (228) | 73/239 (116) | 3/23 (138) | 15/59 (119) | 19.04 | 1.06 | 2.6 | 0 |
| **1a81059, pooled** | 75/225 (606) | 3/11 (591) | 12/48 (717) | 127/1,389 (457) | 3/23 (436) | 14/388 (501) | 22.72 | 1.05 | 2.8 | 1 |
| 1a81059, first try 1 | 82/301 (209) | 3/12 (222) | 13/61 (246) | 98/509 (154) | 3/40 (147) | 16/129 (175) | 22.34 | 1.06 | 2.6 | 1 |

And fleet-2000 on tmpfs:

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1a81059, 1 | 30/402 (209) | 3/28 (225) | 17/168 (247) | 46/536 (135) | 5/156 (129) | 26/572 (160) | 19.94 | 1.58 | 0 | 7 |

| work | baseline | 1a81059 | Ceph |
| --- | --- | --- | --- |
| `peak`: uploads, MB/s | 409; **374**; 309 (620; 513) | **176**; 282; 147 (188; 188) | 1,030; **951**; 902 (952; 947) |
| `peak`: reads, MB/s | 5,271; **5,051**; 4,606 (5,019; 4,348) | 8,984; **8,152**; 7,393 (7,518; 7,622) | 3,420; **2,996**; 2,651 (2,658; 2,779) |
| `peak@tmpfs`: uploads, MB/s | 1,380; 1,228; **1,265** (2,472; 2,236) | 1,601; 1,382; **1,488** (1,413; 825) | 1,482; 1,128; **1,330** (1,145; 1,164) |
| `peak@tmpfs`: reads, MB/s | 5,424; 4,648; **4,846** (4,989; 4,899) | 9,043; 7,233; **8,075** (7,605; 3,002) | 2,974; 2,664; **2,953** (2,822; 2,524) |
| `ingest`: uploads, MB/s | **500**; 392; 645 (384; 285) | 363; 288; **325** (317; 252) | 1,052; **962**; 944 (916; 588) |
| `ingest`: CPU seconds for each GB | **28.9**; 37.2; 24.0 (38.7; 53.3) | 50.1; **58.1**; 58.4 (55.0; 71.6) | 17.1; **18.8**; 19.2 (20.4; 35.5) |

`disk` gave 847, 1,045 and 795 MB/s. One 4 GB transfer, `f-gone` and `copy-rebuild` were not timed again.

## The bars at 10ea54e

Throughputs are medians of three runs. Latencies are in ms and pool the runs, with the number of requests in brackets.
A ratio to calm also holds if the difference is under 50 ms.

| work | bar | commit | measured | |
| --- | --- | --- | --- | --- |
| handoff-20: upload p99, change over calm | at most 2, aiming for 1.2 | 10ea54e | 212 (259) over 185 (606): 1.15; baseline 1.12 | met, 3 runs pooled |
| | | 61dacaf | 869 (1,103) over 143 (2,374): 6.1; ten runs had 0.85 to 1.27, and two 5.2 and 7.2 | **missed**, 12 runs pooled |
| the same for range reads | at most 2 | 61dacaf | 25 (1,138) over 26 (2,360): 0.96 | met |
| storm-400: upload p99, change over calm | at most 2, aiming for 1.2 | 10ea54e | 576 (422) over 432 (606): 1.33; baseline 5.6 | met, 3 runs pooled |
| | | 037cc5c | 1,357 (1,160) over 331 (1,425): 4.1 | **missed**, 7 runs pooled |
| the same for range reads | at most 2 | 10ea54e | 68 (406) over 33 (592): 2.06; baseline 16 | met, as 35 ms more |
| handoff-20: upload p99 in the change | at most a fifth of Ceph's | 10ea54e | 212 (259) against 5,489 (238) in the same 14 s: a 26th | met |
| frozen-node: upload p99, silent over calm | at most 2 | 037cc5c | 147 (1,611) over 156 (1,065): 0.94 | met |
| the same for reads | at most 2 | 037cc5c | ranges 11 (1,582) over 11 (998): 1.0; whole 71 (1,874) over 61 (1,270): 1.2 | met |
| handoff-20, calm: upload p50 | no more than Ceph's | 10ea54e | 52 (606) against 81 (612) | met |
| handoff-20, calm: upload p99 | no more than Ceph's | 10ea54e | 185 (606) against 341 (612) | met |
| handoff-20, calm: whole-read p50 | no more than Ceph's | 10ea54e | 23 (716) against 25 (680) | met |
| peak uploads on tmpfs | twice Ceph's | 10ea54e | 1,286 MB/s against 765: 1.68 times; baseline 1.21 | **missed** |
| peak uploads on disk | Ceph's, or 80% of the disk's rate over 2.4 | 10ea54e | 495 MB/s against Ceph's 616. The disk's 1,132 over 4 GB asks for 377, and its 722 over 20 GB for 241 | met by the disk's rate |
| peak reads | 1.5 times Ceph's | 10ea54e | 3,173 MB/s against 1,529: 2.08 times | met |
| ingest: CPU for each GB | at most 0.75 of Ceph's | 10ea54e | 19.9 s against 24.7: 0.81; baseline 0.79 | **missed** |
| one 4 GB upload, on tmpfs | half the peak | 10ea54e | 874 MB/s of 1,286: 0.68 | met |
| one 4 GB download, on tmpfs | half the peak | 10ea54e | 1,418 MB/s of 3,437: 0.41 | **missed** |
| reads with f shards gone | half of healthy | 037cc5c | 2,710 MB/s of 3,744: 0.72 | met |
| rebuilding a node, with no limit | 3 times copying it | 037cc5c | 1.6 s against 2.4 | met |
| fleet-2000 on tmpfs: upload p99, change over calm | at most 2 | 10ea54e | 915 (548) over 218 (610): 4.2; the runs had 8.1, 2.5 and 2.1 | **missed** |
| fleet-2000 on tmpfs: calm upload p50 | 3 times that of 20 nodes | 037cc5c | 51 (2,020) against 33 (100): 1.5 | met |

## Why those bars were missed

The profiles are of other runs, on an idle machine, and are in the journal.

- **Uploads during a change.** After 14 to 22 GB the virtual disk falls from over 2,000 MB/s to under 500, for `dd` too (see `disk` below;
  we now think that it was [the page cache](page-cache.md#bounding-it)), and
  a run has written that much in mid-change. In the two bad runs of twelve a write took the disk 12 and 13 ms, and in the others 1.0 or less.
  Reads didn't slow. At 450 MB/s the slivers of a 64 MB blob alone take 340 ms, which is over twice the calm's p99. On tmpfs eight runs had
  no collapse: 19/98 (1,649) calm and 20/96 (724) changing (037cc5c). On [machines whose disks were slow throughout](benchmarks-machines.md) the ratio was 0.94.
  But the change adds to the bytes that bring the fall on, and the control, `calm-20`, which has as many bytes and no change, was not run on that machine.
  Evicting from the page cache, allocating in advance and direct writes gained nothing ([journal](shared-disk.md)).
- **Uploads on tmpfs, and CPU.** 2.4 times an upload's size is encrypted, decrypted, checksummed and written, and copying memory costs far more than
  the erasure code. Ending a fight over the gateway's memory map raised the peak by 40% on one machine ([journal](upload-path.md)), but it hardly shows here, on one without AVX-512
  and GFNI: 1.39 times the baseline, where bb6c06c had 1.42. In the first round, before the host grew busy, the peak was 2.33 times Ceph's. The CPU figure
  includes an `fsck` at the end, about a tenth of it, which Ceph isn't charged for ([the profile](upload-path.md#what-the-processor-does-now)).
- **One download.** The serial step is the editor's one TCP connection. Larger buffers bring it to about half the peak, but would let each slow reader
  hold 9 MB, so we don't use them ([journal](read-path.md)).
- **fleet-2000.** 2,000 processes share 32 cores, and the slowest uploads come while the helpers of a rebuild wake and scan. A third of that work
  [is now gone](rebuild-order.md), but not enough. The first run on a machine is the worst, here as before, and the host withheld 4 to 14% of the CPU.
  With the same 2,000 nodes [on 34 machines](benchmarks-machines.md) the ratio was 1.10.

## Every run

Latencies are p50/p99 in ms, with the number of requests in brackets. A run's number is its seed. "Traffic" is the bytes received
for each byte rebuilt. The last two columns describe the machine during the change: how long its disk took over a write, and
how much of its CPU the host withheld. A pooled row has the medians of these.

### handoff-20

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 43/155 (209) | 3/19 (221) | 17/88 (246) | 58/330 (85) | 4/24 (86) | 19/128 (97) | 13.4 | 1.01 | 1.4 | 0 |
| baseline, 2 | 57/184 (223) | 5/29 (172) | 23/113 (242) | 51/186 (102) | 5/23 (84) | 20/108 (123) | 13.9 | 1.00 | 1.3 | 0 |
| baseline, 3 | 73/252 (174) | 5/27 (196) | 31/117 (227) | 86/285 (76) | 6/65 (91) | 31/118 (80) | 12.3 | 1.00 | 1.6 | 0 |
| **baseline, pooled** | 54/202 (606) | 4/27 (589) | 23/113 (715) | 62/226 (263) | 5/24 (261) | 23/118 (300) | 13.4 | 1.00 | 1.4 | 0 |
| 10ea54e, 1 | 39/120 (209) | 3/20 (221) | 17/74 (246) | 44/143 (83) | 4/28 (84) | 17/94 (91) | 13.2 | 1.01 | 1.0 | 0 |
| 10ea54e, 2 | 61/209 (223) | 7/57 (172) | 29/119 (242) | 75/260 (102) | 8/31 (83) | 32/150 (118) | 13.6 | 1.00 | 1.8 | 1 |
| 10ea54e, 3 | 60/201 (174) | 5/26 (196) | 28/128 (228) | 55/212 (74) | 5/26 (88) | 34/121 (79) | 12.1 | 1.00 | 1.5 | 0 |
| **10ea54e, pooled** | 52/185 (606) | 4/30 (589) | 23/116 (716) | 56/212 (259) | 5/29 (255) | 29/145 (288) | 13.2 | 1.00 | 1.5 | 0 |
| Ceph, 1 | 64/245 (205) | 5/26 (197) | 20/77 (208) | 85/3,488 (254) | 6/3,799 (273) | 20/3,580 (337) |  |  | 0.5 | 0 |
| Ceph, 2 | 105/494 (201) | 9/41 (188) | 32/166 (225) | 145/5,489 (281) | 12/3,653 (286) | 43/4,566 (324) |  |  | 0.8 | 8 |
| Ceph, 3 | 87/304 (206) | 8/33 (207) | 24/114 (247) | 113/10,466 (292) | 9/3,573 (285) | 36/3,610 (333) |  |  | 0.5 | 1 |
| **Ceph, pooled** | 81/341 (612) | 7/35 (592) | 25/161 (680) | 109/5,995 (827) | 9/3,611 (844) | 31/3,831 (994) |  |  | 0.5 | 1 |

Ceph's rows cover 43 s from the change's start. In the first 14 s, its uploads took 149/5,489 (238). And 61dacaf alone, on another machine:

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 36/126 (209) | 3/23 (221) | 15/81 (246) | 52/142 (83) | 4/22 (84) | 18/101 (91) | 13.2 | 1.01 | 0.8 | 0 |
| 2 | 38/123 (223) | 4/32 (172) | 19/101 (242) | 46/156 (102) | 4/22 (84) | 20/86 (120) | 13.9 | 1.00 | 0.9 | 0 |
| 3 | 43/163 (174) | 4/23 (196) | 21/104 (228) | 46/160 (74) | 4/26 (88) | 26/95 (79) | 12.1 | 1.00 | 0.9 | 0 |
| 4 | 45/121 (205) | 4/24 (180) | 22/98 (245) | 45/138 (106) | 4/22 (110) | 23/83 (117) | 14.5 | 1.01 | 0.9 | 0 |
| 5 | 43/165 (195) | 4/26 (213) | 19/87 (241) | 154/1,183 (118) | 4/33 (105) | 18/79 (148) | 17.3 | 1.00 | **13.4** | 0 |
| 6 | 37/128 (216) | 4/24 (179) | 19/91 (241) | 45/161 (90) | 4/20 (88) | 21/106 (120) | 13.4 | 1.00 | 1.0 | 0 |
| 7 | 46/137 (200) | 3/29 (167) | 21/85 (226) | 42/143 (85) | 4/29 (104) | 16/91 (104) | 14.1 | 1.00 | 1.0 | 0 |
| 8 | 38/146 (227) | 4/25 (200) | 16/91 (247) | 35/124 (78) | 3/18 (87) | 21/78 (105) | 13.9 | 1.00 | 0.9 | 0 |
| 9 | 43/158 (185) | 4/37 (198) | 22/104 (238) | 32/136 (96) | 4/21 (90) | 15/73 (106) | 13.1 | 1.00 | 0.8 | 0 |
| 10 | 48/221 (165) | 4/26 (222) | 19/105 (239) | 42/234 (83) | 4/25 (96) | 19/106 (96) | 12.0 | 1.00 | 1.0 | 0 |
| 11 | 39/130 (204) | 3/40 (193) | 18/86 (246) | 39/129 (89) | 4/25 (81) | 20/100 (102) | 12.7 | 1.01 | 0.9 | 0 |
| 12 | 50/180 (171) | 4/18 (219) | 22/85 (241) | 188/930 (99) | 4/25 (121) | 18/118 (142) | 16.7 | 1.01 | **11.6** | 0 |
| **pooled** | 41/143 (2,374) | 4/26 (2,360) | 19/94 (2,880) | 48/869 (1,103) | 4/25 (1,138) | 19/100 (1,330) | 13.6 | 1.00 | 0.9 | 0 |

### storm-400

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 106/412 (209) | 5/23 (222) | 24/147 (247) | 1,030/2,969 (165) | 8/218 (173) | 48/657 (195) | 24.6 | 1.15 | 14.5 | 4 |
| baseline, 2 | 206/525 (223) | 9/49 (172) | 45/241 (244) | 510/2,630 (174) | 42/754 (131) | 188/1,571 (192) | 21.9 | 1.17 | 4.6 | 11 |
| baseline, 3 | 132/421 (174) | 6/41 (198) | 33/182 (229) | 362/1,590 (127) | 39/876 (147) | 166/933 (134) | 19.9 | 1.19 | 4.2 | 16 |
| **baseline, pooled** | 141/466 (606) | 6/45 (592) | 32/184 (720) | 591/2,602 (466) | 19/717 (451) | 111/1,075 (521) | 21.9 | 1.17 | 4.6 | 11 |
| 10ea54e, 1 | 111/428 (209) | 4/23 (222) | 21/96 (247) | 149/413 (137) | 6/32 (133) | 28/118 (159) | 20.2 | 1.05 | 3.0 | 1 |
| 10ea54e, 2 | 175/432 (223) | 7/42 (172) | 32/205 (242) | 205/635 (165) | 9/68 (130) | 41/269 (187) | 21.7 | 1.05 | 3.7 | 7 |
| 10ea54e, 3 | 139/438 (174) | 6/37 (198) | 27/117 (229) | 145/468 (120) | 8/73 (143) | 34/217 (127) | 19.3 | 1.05 | 3.7 | 6 |
| **10ea54e, pooled** | 137/432 (606) | 5/33 (592) | 26/135 (718) | 171/576 (422) | 7/68 (406) | 33/258 (473) | 20.2 | 1.05 | 3.7 | 6 |

### fleet-2000, on tmpfs

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10ea54e, 1 | 55/164 (209) | 5/34 (225) | 28/171 (250) | 151/1,334 (194) | 13/158 (187) | 71/809 (228) | 28.1 | 1.59 |  | 4 |
| 10ea54e, 2 | 81/220 (225) | 9/133 (177) | 42/290 (246) | 168/547 (212) | 19/150 (165) | 100/705 (249) | 28.2 | 1.53 |  | 14 |
| 10ea54e, 3 | 72/218 (176) | 6/72 (200) | 36/203 (229) | 115/448 (142) | 13/176 (160) | 69/474 (149) | 22.2 | 1.60 |  | 7 |
| **10ea54e, pooled** | 68/218 (610) | 7/70 (602) | 35/224 (725) | 148/915 (548) | 14/173 (512) | 76/705 (626) | 28.1 | 1.59 |  | 7 |

### Throughput and CPU

In the order run, with the median in bold.

| work | baseline | 10ea54e | Ceph |
| --- | --- | --- | --- |
| `peak`: uploads, MB/s | 544; 461; **519** | 549; **495**; 491 | 906; **616**; 442 |
| `peak`: reads, MB/s | 2,731; 1,877; **2,258** | 4,421; 3,145; **3,173** | 2,296; 1,486; **1,529** |
| `peak@tmpfs`: uploads, MB/s | 1,255; 893; **927** | 1,827; 1,087; **1,286** | 783; 642; **765** |
| `peak@tmpfs`: reads, MB/s | 2,902; 2,137; **2,229** | 3,958; 3,024; **3,437** | 1,327; **1,440**; 1,832 |
| `ingest`: uploads, MB/s | 413; **379**; 363 | 424; **419**; 352 | 861; **813**; 675 |
| `ingest`: CPU seconds for each GB | 18.2; **19.5**; 24.3 | 19.3; **19.9**; 24.0 | **24.7**; 23.6; 27.0 |
| `one-4gb@tmpfs`: up, MB/s | | 977; 860; **874** | |
| `one-4gb@tmpfs`: down, MB/s | | 1,598; 1,296; **1,418** | |

| `disk`, MB/s | first 4 GB | second | third | fourth | fifth | all |
| --- | --- | --- | --- | --- | --- | --- |
| round 1 | 2,308 | 2,535 | 1,447 | 580 | 425 | 893 |
| round 2 | 1,132 | 1,465 | 880 | 365 | 675 | 722 |
| round 3 | 1,129 | 983 | 991 | 500 | 315 | 618 |

By its first 4 GB alone, round 1 would ask for 769 MB/s, and miss. The checker retried 1 to 9 requests in four of the baseline's runs on disk, and none in any other.
The warm-ups took 28.2 and 29.7 CPU seconds for each GB on disk, and 20.8 on tmpfs.

903190f ran `frozen-node`, `f-gone` and `copy-rebuild` once on an overloaded machine, with no violation: uploads 147/969 calm and 249/820 silent; 1,618 and 1,268 MB/s; 3.85 s each.

## Runs of bb6c06c and 037cc5c

The first ran three times beside the baseline and Ceph. The second ran alone, on two other machines.

### Before: handoff-20

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 39/149 (209) | 3/18 (221) | 17/97 (246) | 54/155 (83) | 4/63 (84) | 15/107 (91) | 13.2 | 1.01 | 0.9 | 0 |
| baseline, 2 | 46/146 (223) | 4/31 (172) | 21/104 (242) | 140/832 (115) | 4/28 (103) | 19/117 (139) | 15.8 | 1.00 | 9.9 | 0 |
| baseline, 3 | 49/201 (174) | 4/25 (196) | 24/102 (227) | 64/206 (74) | 4/72 (88) | 27/136 (80) | 12.3 | 1.00 | 1.2 | 0 |
| **baseline, pooled** | 44/155 (606) | 4/25 (589) | 19/102 (715) | 75/760 (272) | 4/63 (275) | 20/107 (310) | 13.2 | 1.00 | 1.2 | 0 |
| bb6c06c, 1 | 37/128 (209) | 3/18 (221) | 16/78 (246) | 50/170 (85) | 4/21 (86) | 16/102 (97) | 13.4 | 1.01 | 1.0 | 0 |
| bb6c06c, 2 | 42/133 (223) | 4/39 (172) | 19/87 (242) | 46/162 (102) | 4/48 (84) | 19/89 (123) | 14.0 | 1.00 | 1.2 | 0 |
| bb6c06c, 3 | 45/363 (174) | 4/26 (196) | 20/91 (228) | 47/159 (78) | 4/29 (92) | 24/90 (80) | 12.6 | 1.00 | 1.3 | 0 |
| **bb6c06c, pooled** | 42/156 (606) | 4/26 (589) | 18/87 (716) | 47/162 (265) | 4/28 (262) | 21/89 (300) | 13.4 | 1.00 | 1.2 | 0 |
| Ceph, 1 | 74/242 (197) | 5/16 (191) | 18/76 (226) | 66/5,493 (287) | 6/4,387 (295) | 18/4,619 (367) |  |  | 0.3 | 0 |
| Ceph, 2 | 77/259 (204) | 6/22 (199) | 25/80 (245) | 85/3,887 (289) | 6/3,356 (300) | 27/3,427 (388) |  |  | 0.4 | 0 |
| Ceph, 3 | 84/307 (193) | 6/45 (187) | 24/104 (235) | 141/3,888 (310) | 7/2,813 (283) | 25/3,879 (332) |  |  | 1.3 | 0 |
| **Ceph, pooled** | 77/278 (594) | 6/22 (577) | 22/83 (706) | 91/4,271 (886) | 6/3,626 (878) | 22/3,674 (1,087) |  |  | 0.4 | 0 |

Ceph's rows cover 43 s from the change's start. In the first 14 s, its uploads took 137/5,493 (279).
The baseline's pooled ratio of 4.9 comes from its second run, in which the disk was slow; in the others it was 1.0.
A slow disk has done [the same to a later commit](shared-disk.md).

### Before: storm-400

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline, 1 | 101/350 (209) | 4/18 (222) | 21/133 (247) | 252/1,692 (149) | 20/752 (146) | 121/1,405 (170) | 22.0 | 1.19 | 2.3 | 2 |
| baseline, 2 | 98/266 (223) | 4/22 (172) | 27/110 (242) | 155/849 (156) | 8/173 (125) | 54/493 (173) | 20.7 | 1.15 | 2.8 | 3 |
| baseline, 3 | 117/362 (174) | 5/36 (197) | 29/119 (229) | 408/1,918 (148) | 8/348 (174) | 43/485 (160) | 23.0 | 1.16 | 8.4 | 0 |
| **baseline, pooled** | 105/339 (606) | 5/26 (591) | 25/118 (718) | 226/1,877 (453) | 11/621 (445) | 66/819 (503) | 22.0 | 1.16 | 2.8 | 2 |
| bb6c06c, 1 | 96/306 (209) | 4/21 (222) | 17/75 (247) | 139/383 (146) | 5/44 (142) | 26/151 (169) | 21.4 | 1.07 | 2.9 | 2 |
| bb6c06c, 2 | 99/246 (223) | 4/22 (172) | 20/89 (242) | 152/425 (181) | 5/37 (139) | 22/154 (199) | 23.5 | 1.06 | 2.9 | 1 |
| bb6c06c, 3 | 113/396 (174) | 5/30 (198) | 23/94 (229) | 135/398 (130) | 7/50 (156) | 30/176 (137) | 21.2 | 1.07 | 3.2 | 4 |
| **bb6c06c, pooled** | 99/347 (606) | 4/23 (592) | 20/89 (718) | 142/398 (457) | 6/44 (437) | 26/153 (505) | 21.4 | 1.07 | 2.9 | 2 |

### Before: frozen-node

| run | calm: uploads | ranges | whole reads | silent: uploads | ranges | whole reads |
| --- | --- | --- | --- | --- | --- | --- |
| bb6c06c, 1 | 35/130 (133) | 3/22 (140) | 18/69 (153) | 40/148 (199) | 3/28 (208) | 20/121 (240) |
| bb6c06c, 2 | 41/135 (143) | 4/17 (113) | 12/93 (170) | 42/151 (222) | 4/35 (177) | 25/110 (237) |
| bb6c06c, 3 | 49/179 (109) | 4/19 (138) | 17/77 (150) | 45/156 (182) | 4/23 (199) | 30/122 (199) |
| **bb6c06c, pooled** | 41/148 (385) | 4/19 (391) | 16/83 (473) | 42/151 (603) | 4/26 (584) | 26/121 (676) |

The baseline and Ceph each have [one earlier run](#earlier-frozen-node).

### Before: fleet-2000, on tmpfs

| run | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 037cc5c, 1 | 55/199 (209) | 5/34 (225) | 28/161 (250) | 146/1,634 (285) | 14/198 (288) | 68/1,114 (350) | 42.3 | 1.92 | 3 |
| 037cc5c, 2 | 50/136 (223) | 5/33 (173) | 28/140 (245) | 71/353 (230) | 8/65 (183) | 38/349 (265) | 30.8 | 1.84 | 1 |
| 037cc5c, 3 | 50/172 (175) | 5/29 (200) | 26/166 (229) | 73/269 (168) | 8/97 (193) | 44/357 (182) | 26.2 | 2.00 | 3 |
| 037cc5c, 4 | 56/162 (209) | 5/46 (181) | 28/163 (247) | 87/314 (251) | 10/167 (257) | 44/329 (261) | 34.0 | 1.81 | 6 |
| 037cc5c, 5 | 52/154 (199) | 4/27 (218) | 25/135 (245) | 96/364 (195) | 9/124 (193) | 53/407 (255) | 30.4 | 1.91 | 7 |
| 037cc5c, 6 | 49/157 (219) | 4/35 (181) | 28/160 (247) | 77/358 (208) | 8/87 (217) | 43/420 (250) | 31.1 | 1.90 | 3 |
| 037cc5c, 7 | 59/168 (201) | 4/42 (175) | 30/162 (229) | 101/498 (217) | 10/95 (237) | 53/524 (269) | 32.7 | 1.83 | 9 |
| 037cc5c, 8 | 51/150 (229) | 5/31 (205) | 26/159 (248) | 92/419 (196) | 9/235 (193) | 49/437 (258) | 30.9 | 1.81 | 4 |
| 037cc5c, 9 | 47/150 (187) | 4/28 (199) | 23/126 (238) | 73/331 (223) | 9/101 (213) | 43/454 (267) | 31.1 | 1.89 | 3 |
| 037cc5c, 10 | 49/261 (169) | 4/22 (227) | 26/139 (243) | 83/272 (176) | 9/77 (227) | 42/301 (214) | 27.3 | 1.93 | 3 |
| **037cc5c, pooled** | 51/162 (2,020) | 5/34 (1,984) | 27/154 (2,421) | 90/468 (2,149) | 9/125 (2,201) | 48/507 (2,571) | 31.0 | 1.90 | 3 |

### Before: throughput and CPU

In the order run, with the median in bold.

| work | baseline | bb6c06c | Ceph |
| --- | --- | --- | --- |
| `peak`: uploads, MB/s | 541; **528**; 515 | 571; **542**; 493 | 1,006; **899**; 859 |
| `peak`: reads, MB/s | **2,738**; 2,858; 2,736 | 4,828; 4,427; **4,519** | 2,362; **2,631**; 2,693 |
| `peak@tmpfs`: uploads, MB/s | **1,224**; 1,233; 1,187 | 1,769; 1,695; **1,738** | **1,095**; 1,027; 1,114 |
| `peak@tmpfs`: reads, MB/s | **2,942**; 3,005; 2,876 | 4,681; **4,483**; 4,483 | 1,489; **2,453**; 2,458 |
| `ingest`: uploads, MB/s | 322; **411**; 412 | **505**; 642; 409 | 1,015; **933**; 902 |
| `ingest`: CPU seconds for each GB | 16.9; **17.3**; 17.5 | 18.6; 19.4; **19.4** | 21.3; 21.7; **21.5** |
| `disk`, MB/s | | 2,520; **1,721**; 1,573 | |

The checker had to retry 1 to 13 requests in each of the baseline's runs of `peak` and `ingest` on disk, and none in any other run of this section.

| work | 037cc5c |
| --- | --- |
| `peak@tmpfs`: uploads, MB/s | 1,306; **1,544**; 1,703 |
| `peak@tmpfs`: reads, MB/s | 3,835; 4,156; **4,028** |
| `one-4gb`: up, MB/s | **887**; 971; 862 |
| `one-4gb`: down, MB/s | 1,529; 1,716; **1,674** |
| `f-gone`: healthy, MB/s | 3,470; 4,917; **3,744** |
| `f-gone`: with f shards gone, MB/s | **2,710**; 3,430; 2,604 |
| `copy-rebuild`: a node copied, s | 2.14; 2.63; **2.41** |
| `copy-rebuild`: a node rebuilt, s | **1.60**; 2.12; 1.60 |

| at 037cc5c, on tmpfs | uploads | CPU ms for each upload, above idle | cores when idle |
| --- | --- | --- | --- |
| `uploads-20` | 33/112 (100) | 161 | 0.03 |
| `uploads-200` | 34/104 (99) | 244 | 0.12 |
| `uploads-2000` | 54/148 (98) | 738 | 0.69 |

| the warm-ups | `ingest`: MB/s, CPU s for each GB | `ingest@tmpfs` |
| --- | --- | --- |
| baseline | 352, 28.3, with 15 retries | 1,207, 20.0 |
| 037cc5c | 544, 35.7 | 1,166, 24.6 |

### More runs, on a third machine

037cc5c alone, with the three workloads in turn.

| handoff-20 | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 037cc5c, 1 | 29/133 (209) | 3/25 (221) | 10/50 (246) | 39/496 (91) | 3/8 (89) | 9/50 (104) | 13.3 | 1.01 | 2.8 | 0 |
| 037cc5c, 2 | 34/124 (223) | 4/14 (172) | 11/52 (242) | 52/574 (111) | 3/9 (92) | 11/70 (132) | 14.9 | 1.00 | 4.9 | 0 |
| 037cc5c, 3 | 34/158 (174) | 4/9 (196) | 13/57 (227) | 32/162 (74) | 4/7 (88) | 14/70 (80) | 12.3 | 1.00 | 1.9 | 0 |
| 037cc5c, 4 | 35/120 (205) | 4/16 (180) | 14/47 (245) | 36/144 (108) | 3/8 (112) | 14/57 (121) | 14.7 | 1.01 | 2.0 | 0 |
| 037cc5c, 5 | 32/157 (195) | 4/11 (213) | 12/60 (241) | 55/1,407 (117) | 3/33 (104) | 10/99 (148) | 16.8 | 1.00 | 9.9 | 0 |
| 037cc5c, 6 | 30/111 (216) | 3/13 (179) | 11/51 (242) | 34/150 (94) | 4/10 (92) | 13/52 (126) | 13.7 | 1.00 | 2.1 | 1 |
| 037cc5c, 7 | 37/171 (200) | 4/13 (167) | 12/72 (226) | 37/149 (85) | 4/12 (104) | 12/48 (104) | 14.2 | 1.00 | 1.7 | 2 |
| 037cc5c, 8 | 32/137 (227) | 4/21 (200) | 10/50 (247) | 33/176 (79) | 3/7 (88) | 12/60 (105) | 13.9 | 1.00 | 2.7 | 0 |
| **037cc5c, pooled** | 33/142 (1,649) | 4/14 (1,528) | 12/53 (1,916) | 39/1,039 (759) | 4/10 (769) | 12/60 (920) | 14.0 | 1.00 | 2.4 | 0 |

| storm-400 | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s | traffic | ms a write | % stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 037cc5c, 1 | 86/293 (209) | 3/9 (222) | 12/55 (246) | 127/372 (156) | 4/39 (155) | 16/83 (180) | 22.8 | 1.07 | 3.2 | 1 |
| 037cc5c, 2 | 94/236 (223) | 3/14 (172) | 14/57 (242) | 124/420 (183) | 4/21 (142) | 15/66 (201) | 23.8 | 1.06 | 3.1 | 0 |
| 037cc5c, 3 | 94/272 (174) | 4/13 (197) | 14/65 (229) | 113/813 (139) | 4/29 (165) | 16/65 (151) | 21.6 | 1.08 | 3.9 | 1 |
| 037cc5c, 4 | 104/293 (206) | 4/11 (180) | 14/52 (245) | 113/414 (191) | 4/39 (199) | 15/65 (192) | 25.2 | 1.07 | 3.0 | 1 |
| 037cc5c, 5 | 110/294 (195) | 4/18 (216) | 17/73 (242) | 160/1,779 (175) | 5/40 (174) | 17/144 (225) | 27.9 | 1.07 | 5.5 | 6 |
| 037cc5c, 6 | 100/265 (218) | 3/15 (180) | 14/62 (243) | 126/426 (155) | 4/34 (162) | 18/101 (194) | 23.2 | 1.07 | 3.1 | 5 |
| 037cc5c, 7 | 146/458 (200) | 4/33 (169) | 22/109 (227) | 147/360 (161) | 6/56 (177) | 24/155 (201) | 25.0 | 1.07 | 3.1 | 16 |
| **037cc5c, pooled** | 105/331 (1,425) | 4/20 (1,336) | 15/70 (1,674) | 130/1,357 (1,160) | 4/37 (1,174) | 17/101 (1,344) | 23.8 | 1.07 | 3.1 | 1 |

| frozen-node | calm: uploads | ranges | whole reads | silent: uploads | ranges | whole reads |
| --- | --- | --- | --- | --- | --- | --- |
| 037cc5c, 1 | 34/141 (133) | 4/8 (140) | 11/66 (153) | 35/145 (199) | 4/11 (208) | 14/105 (240) |
| 037cc5c, 2 | 31/153 (143) | 4/27 (113) | 9/64 (170) | 38/152 (222) | 4/9 (177) | 14/72 (237) |
| 037cc5c, 3 | 38/161 (109) | 4/10 (138) | 12/66 (150) | 33/158 (182) | 4/10 (199) | 18/81 (199) |
| 037cc5c, 4 | 39/172 (138) | 4/10 (122) | 14/50 (167) | 34/140 (211) | 4/10 (213) | 17/68 (230) |
| 037cc5c, 5 | 37/170 (120) | 4/10 (142) | 9/52 (153) | 28/147 (210) | 4/28 (190) | 11/70 (252) |
| 037cc5c, 6 | 31/144 (147) | 3/8 (111) | 10/65 (167) | 34/141 (191) | 4/11 (201) | 13/58 (240) |
| 037cc5c, 7 | 42/153 (131) | 4/17 (93) | 12/60 (154) | 31/162 (196) | 4/15 (205) | 14/74 (222) |
| 037cc5c, 8 | 29/134 (144) | 4/12 (139) | 9/61 (156) | 30/123 (200) | 4/19 (189) | 13/56 (254) |
| **037cc5c, pooled** | 36/156 (1,065) | 4/11 (998) | 11/61 (1,270) | 33/147 (1,611) | 4/11 (1,582) | 14/71 (1,874) |

## Runs of older commits

These were timed in the same way, but with a fresh machine for each commit. The runs that compare
designs are in the journal: [the stripe size](stripe-size.md) and
[hedging](hedging.md). Lost to mistakes in our harness: one run of Ceph on handoff-20,
cut off before it reported, the pooled figures for 0df7c0e, and a second round of peak for those designs.

### Earlier: handoff-20

| system | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 49/223 (209) | 4/24 (221) | 21/112 (246) | 450/1,665 (138) | 5/32 (137) | 27/177 (163) | 20.6 |
| cf3833a | 69/224 (209) | 5/32 (221) | 24/138 (246) | 76/230 (85) | 5/31 (86) | 24/164 (96) | 13.3 |
| 0df7c0e | 50/164 (209) | 4/16 (221) | 16/103 (246) | 61/204 (86) | 4/30 (86) | 21/119 (98) | 13.4 |
| 0df7c0e | 48/148 (223) | 5/21 (172) | 19/88 (242) | 45/179 (102) | 4/27 (84) | 20/87 (121) | 14.0 |
| 0df7c0e | 43/146 (174) | 4/28 (196) | 20/74 (227) | 47/171 (79) | 4/43 (94) | 26/73 (83) | 13.0 |
| c83c630 | 46/156 (209) | 3/18 (221) | 19/90 (246) | 53/173 (85) | 4/24 (86) | 18/100 (96) | 13.4 |
| Ceph | 55/245 (200) | 6/24 (188) | 16/77 (228) | 74/3,786 (282) | 6/2,639 (264) | 21/3,281 (348) | |
| Ceph | 81/318 (193) | 6/23 (204) | 24/84 (236) | 100/4,988 (273) | 7/4,440 (281) | 22/3,930 (303) | |
| Ceph | 68/264 (186) | 6/16 (194) | 21/73 (218) | 88/4,073 (291) | 6/2,911 (274) | 23/2,723 (326) | |

Ceph's rows cover 43 s from the change's start. In the first 14 s of its last run, uploads took
114/4,131 (98). Shardtide's bound for the change was 46 to 50 s, and it received 1.00 to 1.01 bytes
for each byte rebuilt.

### Earlier: storm-400, and fleet-2000 on tmpfs

| system | calm: uploads | ranges | whole reads | change: uploads | ranges | whole reads | change, s, of its bound | received for each byte rebuilt |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 114/611 (209) | 4/21 (222) | 24/124 (247) | 367/1,832 (148) | 24/626 (145) | 149/1,200 (168) | 21.8 of 57 | 1.14 |
| cf3833a | 125/455 (209) | 5/25 (223) | 26/137 (247) | 1,096/3,256 (199) | 8/82 (192) | 42/254 (230) | 28.7 of 57 | 1.07 |
| 0df7c0e | 91/331 (209) | 4/17 (222) | 20/99 (247) | 151/506 (147) | 6/55 (143) | 35/293 (169) | 21.5 of 57 | 1.06 |
| 0df7c0e | 103/298 (223) | 5/22 (172) | 22/93 (242) | 672/2,468 (213) | 4/45 (173) | 23/123 (238) | 28.2 of 59 | 1.07 |
| 0df7c0e | 101/378 (174) | 4/21 (197) | 23/84 (228) | 118/371 (128) | 7/60 (149) | 25/101 (133) | 20.3 of 54 | 1.06 |
| cf3833a, 2,000 nodes | 70/230 (209) | 5/31 (225) | 31/189 (250) | 187/1,246 (286) | 15/214 (288) | 108/732 (347) | 42.2 of 55 | 3.14 |

### Earlier: frozen-node

| system | calm: uploads | ranges | whole reads | silent: uploads | ranges | whole reads |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 54/321 (133) | 4/27 (140) | 25/99 (153) | 58/241 (200) | 4/39 (208) | 25/189 (240) |
| cf3833a | 67/226 (133) | 4/22 (140) | 29/93 (153) | 68/252 (199) | 5/47 (208) | 33/151 (240) |
| 62ebfe9 | 49/162 (133) | 4/18 (140) | 24/118 (153) | 51/177 (199) | 5/38 (208) | 24/141 (240) |
| 62ebfe9 | 50/154 (143) | 4/19 (113) | 16/120 (170) | 54/173 (222) | 5/50 (177) | 26/144 (237) |
| 62ebfe9 | 47/165 (109) | 4/22 (138) | 21/106 (150) | 45/177 (182) | 5/47 (199) | 34/130 (199) |
| those three, pooled | 49/162 (385) | 4/22 (391) | 21/118 (473) | 50/173 (603) | 5/44 (584) | 28/141 (676) |
| Ceph | 65/262 (127) | 5/25 (139) | 16/91 (159) | 2,964/22,910 (181) | 6/22,249 (216) | 34/22,235 (232) |

### Earlier: throughput and CPU

| work | baseline | cf3833a | c83c630 | Ceph |
| --- | --- | --- | --- | --- |
| `peak`: uploads, MB/s | 521 | 593 | 612; 543 | 981; 811 |
| `peak`: reads, MB/s | 2,631 | 3,278 | 4,036; 4,046 | 2,324; 2,404 |
| `peak@tmpfs`: uploads, MB/s | 906 | 1,184 | 1,711; 1,462; 1,558 | 873; 943; 942 |
| `peak@tmpfs`: reads, MB/s | 2,896 | 3,147 | 4,109; 3,836; 3,686 | 1,411; 2,028; 2,297 |
| `ingest`: uploads, MB/s | 813 | 718 | 463; 422 | 825; 916 |
| `ingest`: CPU seconds for each GB | 18.4 | 24.5 | 19.2; 20.7 | 24.1; 23.3 |
| `one-4gb`: up, MB/s | | 585 (tmpfs 712) | 911; 840 | |
| `one-4gb`: down, MB/s | | 818 (tmpfs 834) | 1,470; 1,310 | |
| `disk`, MB/s | | 873 | 2,184; 1,925 | |

cf3833a had a machine of its own, whose host was short of CPU during peak and ingest.

| work | cf3833a | 62ebfe9 |
| --- | --- | --- |
| `f-gone`: healthy, then with f shards gone, MB/s | 3,243, 2,697 | 4,530, 3,078; 4,499, 3,011 |
| `copy-rebuild`: a node's 730 MB copied, then rebuilt, s | 3.20, 2.19 | 2.64, 2.97 |

| at c83c630, on tmpfs | uploads | CPU ms for each upload, above idle | cores when idle |
| --- | --- | --- | --- |
| `uploads-20` | 45/167 (100) | 162 | 0.02 |
| `uploads-200` | 40/130 (100) | 234 | 0.11 |
| `uploads-2000` | 58/156 (98) | 641 | 0.50 |
