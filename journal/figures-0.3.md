# The figures of release 0.3

Every run is here. Unless it says otherwise, release builds ran in turn with 8a78b3d5's on an idle virtual machine of 32 AMD cores, with disks in memory. [Separate machines](a-thousand-machines.md), [hard disks](hard-disk-week.md) and [MinIO](hashing-once.md) have their own pages.

## A request on 1,000 nodes

0d8fdf19, on PostgreSQL with four gateways, three runs each. The objects were 3,001 of 1 KB. Processor time is the whole cluster's, net of idle.

| | 8a78b3d5 | now | the bar |
| --- | --- | --- | --- |
| HEAD on one connection: p50, ms | 100, 102, 102 | 1.6, 1.8, 1.6 | a twentieth: met |
| HEADs a second by 32 clients, each key for the first time | 314, 314, 313 | 5,984, 5,995, 6,100 | ten times, and 5,000: met |
| their p99, ms | 119, 122, 119 | **21, 23, 20** | 10: missed in that half second, which includes connecting |
| the next 3 s, on the same keys: a second; p99 | 313; 126 to 136 | 7,415 to 7,707; 9.4 to 9.7 | |
| calls for a lone put of 1 MB | 2,230 to 2,250 | 1,345 to 1,360 | 1,450: met |
| for an S3 put | 3,465 to 3,505 | 1,585 to 1,615 | 1,650: met |
| a lone put's p50, ms | 39, 43, 40 | 31, 32, 29 | no slower: met |
| a master of 900 MB up: CPU s | 32.9, 20.7, 19.3 | 11.1, 10.6, 10.5 | 0.6: met, at 0.51 |
| its calls to certify | 37 | 1 | a fifth: met |
| down: CPU s | 14.0, 11.2, 11.3 | 5.3, 4.7, 5.0 | 0.6: met, at 0.45 |

## Long uploads through a fault

0d8fdf19, on a machine with a load of 240 to 770. `put`, the AWS CLI, rclone and curl with a link each sent 600 MB on their defaults, and the fault struck halfway. There were three runs of each fault.
**All 36 uploads succeeded at the first try, and were read back whole.** The link alone takes 40 s.

| fault | seconds | the most that was sent, of 600 MB; the bar is 690 |
| --- | --- | --- |
| the primary loses its power | 43 to 52 | 601 |
| the ledger is cut off for two minutes | 145 to 170 | 607 |
| a fifth of the nodes is cut off for 20 s | 43 to 53 | 601 |

## Installing

46121276 was installed by `cargo install --locked --git`, from a local URL and outside the checkout. Its Debian package was installed by `dpkg` on an overlay of the machine, and `shardtide demo` passed from there. Neither was a fresh machine.

## The main job, at 400 uploads a minute

fleet-2000 on 93bf96ef, after one discarded run, on new seeds. Of 2,000 nodes 160 are replaced, and 30 of those crash. The figures are uploads' p50 and p99 in ms. No run had a violation or a warning.

| run | 8a78b3d5: calm | change | ratio | its s, and bound | withheld s | now: calm | change | ratio | its s, and bound | withheld s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 87; 340 | 337; 6,967 | 20 | 23; 46 | **414** | 77; 309 | 213; 1,493 | 4.8 | 27; 45 | **534** |
| 2 | 105; 377 | 192; 3,005 | 8.0 | 19; 44 | **300** | 84; 384 | 424; 3,010 | 7.8 | 26; 48 | **367** |
| 3 | 55; 166 | 76; 257 | 1.5 | 19; 44 | 1 | 44; 121 | 59; 205 | 1.7 | 23; 43 | 3 |
| 4 | 57; 153 | 79; 346 | 2.3 | 17; 41 | 3 | 46; 114 | 53; 139 | 1.2 | 23; 42 | 1 |
| 5 | 52; 128 | 91; 379 | 3.0 | 18; 41 | 27 | 47; 112 | 60; 233 | 2.1 | 23; 42 | 6 |
| all, pooled | 62; 338 | 102; 5,945 | 17.6 | | | 54; 296 | 73; 2,233 | **7.5** | | |

**The bar of 1.3 is missed.** Pooled as the bar asks, the ratio is 7.5, which the two runs set in which the host withheld processor time. In the other three it is 1.2 to 2.1, against 1.5 to 3.0.
Each run's p99 is its second or third slowest upload, of 119 to 227, so the two ranges overlap. The medians are steadier: a change multiplies them by 1.15 to 1.35, against 1.4 to 1.75. The calm is quicker in every quiet run.
What is left is [an even slowdown while repair runs](the-switch.md), since all nodes share the editors' 32 cores. [The README's plot](../docs/fleet-2000.svg) is of runs 3 to 5, by `scripts/plot journal/benchmarks/series-0.3.txt docs`.

## At 4,000 a minute

fleet-rush on 230945ac, in the same way. No run had a violation or a warning, or over 5 s withheld.

| run | 8a78b3d5: calm | change | its s, and bound | CPU s | now: calm | change | its s, and bound | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 468; 903 | 987; 2,657 | 25; 44 | 2,572 | 134; 333 | 269; 913 | 26; 43 | 2,478 |
| 2 | 461; 712 | 1,218; 4,935 | 30; 45 | 2,819 | 130; 262 | 263; 1,021 | 27; 44 | 2,504 |
| 3 | 477; 957 | 2,656; 13,002 | 40; 47 | 3,427 | 137; 279 | 983; 3,415 | 27; 44 | 2,667 |
| pooled, of 4,480 to 6,565 uploads | 469; 893 | 1,601; 10,709 | | | 134; 293 | 333; 3,112 | | |

| the bar | |
| --- | --- |
| the calm's p99 is half of 8a78b3d5's | met: 0.33 |
| the change's is a fifth | **missed:** 0.29 |
| a ratio of 2 | **missed:** 10.6, against 12. The runs gave 2.7, 3.9 and 12 |

Both phases are about three times as quick, so the ratio has hardly moved. The calm takes most of the 32 cores, and [the change needs more than the rest](a-change-on-full-processors.md) within its bound. Why run 3 built a backlog, and the others didn't, was not traced.

## The upgrade

- A packaged fleet of a real 8a78b3d5 rolled to 46121276, back and forward again, under load and in changes. It finished the upgrade, lost its primary twice, and was rebuilt from a backup that 8a78b3d5 had taken. No answer was wrong. One run, by `scripts/test-release roll`'s script.
- The test of `scripts/rolling-trial --from` passed on 93bf96ef, on both ledgers. It had [failed once](attacks-on-the-last-changes.md) on a crowded machine.

## Not timed

0.1 and Ceph were not run again, nor MinIO since [hashing once](hashing-once.md). Nor were `fleet-storm`, `fleet-faults`, `busy-change` and `gray-failures` timed on a quiet machine with this build.
