# What the cuts to a request's fixed cost gained

[One sync for a mark](one-sync.md), [marks on 4f + 1 shards](mark-replicas.md) and [a cheaper call](cost-of-a-call.md) each have a page of their own.
This times everything from b7cba580 to 8f269dc7 together. **An upload takes 0.7 of the processor time that it did, where the aim was 0.35. A change on 2,000 nodes is no better than it was.**

## Method

Release builds ran in turn, b7cba580 first, three times each and with no warm-up, on the grid and tmpfs. The machine was an otherwise idle virtual one of 32 cores, whose host had other tenants.
A round was these, from the [load checker's kit](../docs/benchmarks.md#repeating-it), with the round's number as the seed:

    export TMPDIR=/dev/shm
    referee run --bin $program --set code=grid --seed $round --history $file $KIT/workloads/fleet-2000.json
    $KIT/cost $program 1000 --code grid
    referee run --bin $program --set code=grid --seed $round --history $file $KIT/workloads/handoff-20.json

`cost` ran without its requests of 64 MB, to save time. 8f269dc7 then ran handoff-20 on Red Stuff too. Every run is below.

**The machine was noisy.** The host withheld 4% of the processors' time in b7cba580's first fleet-2000, 10% in 8f269dc7's second, and 3% in b7cba580's third `cost`. Elsewhere it was 1% or less,
but one program's figures still moved by a quarter or more. b7cba580's calm median was 131 to 172 ms here, and has been 104 to 119 on another such machine.

Later commits were not timed. One of them, da967874, gives reads tasks of their own again, which takes back a part of the cheaper call.

## The bars

Figures are medians of the three runs, unless they are pooled. No change has the 500 uploads that its p99 should rest on.

| | b7cba580 | 8f269dc7 | ratio | bar | |
| --- | --- | --- | --- | --- | --- |
| CPU ms, a put of 1 MB | 820 | 572 | 0.70 | 0.35 | **missed** |
| a put of 16 MB | 947 | 685 | 0.72 | 0.35 | **missed** |
| a get of 16 MB | 258 | 246 | 0.95, within the noise | 0.5 | **missed** |
| a 404 | 242 | 81 | 0.33 | 0.5 | met |
| latency in ms, a lone put of 1 MB | 56.5 | 42.5 | 0.75 | 0.5 | **missed** |
| of 16 MB | 78.4 | 70.1 | 0.89; the ranges overlap | 0.5 | **missed** |
| fleet-2000, calm: upload p50, pooled | 147 | 102 | 0.69 | 0.4 | **missed** |
| p99, pooled | 646 | 308 | 0.48; 0.64 by the runs' medians | 0.4 | **missed** |
| fleet-2000: upload p99, change over calm, pooled | 20 | 31 | | 1.3 | **missed** |
| the same for ranges | 29 | 20 | | 1.5 | **missed** |
| the slowest upload once newcomers start, ms | 5,567 | 5,171 | 0.93, within the noise | 0.2 | **missed** |
| the change, s | 21.9 | 20.3 | within the noise | no longer | level |
| runs with a violation | 1 | 1 | | none | **missed** |
| handoff-20: upload p99, change over calm, pooled | 0.99 | 1.14 | | 1.3 | met, on 217 uploads |
| the same for ranges | 0.65 | 0.81 | | 1.5 | met |
| the change, s | 10.5 | 10.6 | within the noise | no longer | level |

fleet-peak, fleet-rush, the storms, hard disks and S3 were not part of this.

## fleet-2000

Latencies are p50 / p99 in ms, with the number of uploads in brackets.

| run | calm | in the change | p99, change over calm | slowest | ranges: calm; change | the change, and its bound, s | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| b7cba580, 1 | 160 / 827 (209) | 2,218 / 13,451 (191) | 16 | 13,657 | 13 / 96; 80 / 3,254 | 27.4; 42 | **a stall of 10.8 s** |
| b7cba580, 2 | 131 / 312 (223) | 445 / 3,950 (166) | 13 | 4,177 | 15 / 96; 28 / 746 | 21.9; 45 | none |
| b7cba580, 3 | 172 / 479 (176) | 437 / 5,258 (121) | 11 | 5,567 | 15 / 118; 37 / 1,480 | 19.0; 41 | none |
| pooled | 147 / 646 (608) | 1,033 / 13,076 (478) | 20 | | 14 / 104; 48 / 3,047 | | |
| 8f269dc7, 1 | 76 / 195 (209) | 194 / 2,098 (115) | 11 | 2,493 | 6 / 32; 14 / 785 | 16.9; 42 | none |
| 8f269dc7, 2 | 130 / 328 (225) | 2,503 / 9,687 (200) | 30 | 9,956 | 13 / 79; 41 / 1,663 | 26.5; 45 | **a stall of 8.8 s** |
| 8f269dc7, 3 | 107 / 308 (176) | 398 / 4,919 (130) | 16 | 5,171 | 11 / 68; 27 / 1,208 | 20.3; 41 | none |
| pooled | 102 / 308 (610) | 526 / 9,524 (445) | 31 | | 9 / 67; 26 / 1,351 | | |

In a stall no upload succeeds, and the limit is 5 s. The two came in the two runs from which the host withheld the most, and they set the pooled p99s of the change.
They were not traced, so the host may not be their whole cause. No request of any run failed or was retried, and no run had a warning.

## A lone request on 1,000 nodes

The three runs are in order. CPU is of the whole cluster, net of idle.

| | CPU ms: b7cba580 | 8f269dc7 | p50 ms: b7cba580 | 8f269dc7 | packets, median |
| --- | --- | --- | --- | --- | --- |
| put, 1 MB | 911, 793, 820 | 572, 519, 658 | 60.4, 56.5, 53.7 | 39.5, 42.5, 50.3 | 6,810 → 3,986 |
| put, 16 MB | 949, 917, 947 | 660, 685, 838 | 77.6, 78.4, 79.6 | 63.6, 70.1, 82.7 | 7,073 → 4,524 |
| get, 1 MB | 166, 170, 198 | 139, 178, 146 | 13.8, 13.9, 15.6 | 12.9, 16.0, 15.3 | 2,309 → 2,281 |
| get, 16 MB | 258, 251, 314 | 225, 301, 246 | 32.8, 31.0, 34.3 | 28.9, 36.3, 35.7 | 3,162 → 3,010 |
| a 404 | 242, 221, 428 | 81, 90, 50 | 100.8, 100.7, 100.4 | 12.6, 19.3, 13.0 | 3,682 → 1,170 |
| idle, each second | 1,952, 1,990, 1,828 | 1,136, 1,541, 1,759 | | | 4,808 → 4,363 |

Nodes still take three quarters of a 16 MB put: 493 to 622 ms, where they took 705 to 728.
The 404s come about every 42 ms, so on b7cba580 their latency is the pause of 100 ms between hearings.

## handoff-20

No run had a violation. Uploads are p50 / p99 in ms, with their number in brackets.

| run | calm | in the change | p99, change over calm | ranges' p99: calm; change | the change, and its bound, s |
| --- | --- | --- | --- | --- | --- |
| b7cba580, 1 | 38 / 120 (209) | 49 / 145 (67) | 1.21 | 28; 23 | 10.5; 37 |
| b7cba580, 2 | 44 / 127 (223) | 49 / 150 (84) | 1.18 | 52; 22 | 11.7; 38 |
| b7cba580, 3 | 58 / 170 (174) | 63 / 171 (62) | 1.01 | 20; 21 | 10.3; 35 |
| pooled | 45 / 153 (606) | 55 / 152 (213) | 0.99 | 34; 22 | |
| 8f269dc7, 1 | 39 / 118 (209) | 48 / 122 (68) | 1.03 | 21; 30 | 10.6; 37 |
| 8f269dc7, 2 | 53 / 142 (223) | 60 / 175 (87) | 1.23 | 42; 28 | 11.7; 38 |
| 8f269dc7, 3 | 44 / 152 (174) | 49 / 130 (62) | 0.86 | 21; 20 | 10.4; 35 |
| pooled | 46 / 139 (606) | 51 / 159 (217) | 1.14 | 27; 22 | |
| 8f269dc7 on Red Stuff, 1 | 55 / 149 (209) | 59 / 140 (115) | 0.94 | 27; 24 | 16.9; 62 |
| 2 | 64 / 164 (223) | 76 / 182 (107) | 1.11 | 26; 32 | 14.6; 64 |
| 3 | 59 / 163 (174) | 48 / 173 (96) | 1.06 | 31; 21 | 15.8; 58 |
| pooled | 59 / 163 (606) | 62 / 173 (318) | 1.06 | 27; 26 | |
