# On real machines

Every run on separate machines, the failed ones too. [deploying.md](../docs/deploying.md) says how to repeat them, and
[the journal](real-machines.md) what broke. The *target* is 2,000 nodes on 1,000 machines of one core, 8% of them replaced at once.
It was [never run](#not-run), and every run here is from before the [latest fixes](bugs).

The machines are VMs with 4 GB a core and an 8 GB disk, whose syncs take under a millisecond. Their
network is tunnels that use their own cores, with a round trip of about 2 ms, and their processors differ
by up to a factor of two. So trust ratios more than speeds. Each figure is from one run.

Unless a row says otherwise: n = 1,000 and f = 100, a machine is a failure domain, `dead-after` is 10 s, and
there are three coordinators on PostgreSQL 15 with a synchronous standby. The load is open-loop, from one
8-core VM: blobs of 1 to 64 MB, 400 uploads and 800 reads a minute, 3,000 connected clients.

## Replacing 8% of the machines, with a power cut mid-handoff

The cut machines lose their unsynced writes and fall silent, without so much as a reset. T, the fullest
node's bytes over the repair rate, is 70 s.

| | bar | 25 machines | 100 machines | 2,000 nodes, spread | 2,000 nodes, one machine: **failed** |
| --- | --- | --- | --- | --- | --- |
| commit | | `b507a9c` | `0df7c0e` | `0df7c0e` | `0df7c0e` |
| storage VMs + new ones | | 25 + 2, one core | 85 + 7, one core | 13 + 0, 8 cores | 12 + 1, 8 cores |
| nodes; leaving; cut | | 50; 4; 4 | 170; 14; 14 | 1,998; 162; 30 | 2,004; 167; 167 |
| gateways | | 4 of 8 cores | 4 of 4 cores | 2 of 8 cores | 2 of 8 cores |
| stored on a node; repair rate | | 271 MB; 3.9 MB/s | 116 MB; 1.7 MB/s | 7 MB; 118 KB/s | 7 MB; 105 KB/s |
| copied; rebuilt | | 220; 858 MB | 341; 1,292 MB | 1,046; 175 MB | 195; **0.06 MB** |
| violations, in operations | 0 | 0 in 3,728 | 0 in 4,064 | 0 in 3,969 | 0 in 7,599 |
| failed uploads (none was retried) | 0 | 0 of 803 | 0 of 856 | 0 of 861 | 0 of 1,696 |
| longest stall | 5 s | 2.14 s | 1.56 s | 2.04 s | 4.54 s |
| the change, of its bound | | 80.9 s of 211 | 91.3 s of 214 | 90.6 s of 214 | **gave up** at 226 s of 228 |
| upload p50, calm; changing | | 267; 255 ms | 143; 134 ms | 174; 187 ms | 203; 292 ms |
| upload p99, calm; changing | | 1,180; 1,349 ms | 730; 634 ms | 914; 995 ms | 898; 1,284 ms |
| their ratio | 2 | 1.14 | 0.87 | 1.09 | 1.43 |
| range p99, calm; changing | | 170; 151 ms | 72; 138 ms | 223; 202 ms | 215; 740 ms |
| bytes received for each rebuilt | 1.25, from 25 MB a node | 1.019 | 1.024 | 2.16 | **576 MB in vain** |
| survivors' reads over what they store; the worst node's | 2 | 0.74; 0.82 | 0.74; 0.81 | 0.73; 0.91 | 0.79; 1.04 |
| `fsck` | clean | clean | clean | clean | not waited for |

The cut came about 16 s after the switch. A calm p99 is the fourth slowest of about 350 uploads, so a ratio
of 0.87 says only that the change was lost in the noise.

The runs of 2,000 nodes had 16 VMs in all: two each held a gateway, a coordinator and a ledger server, and the
load's had 4 cores. In the **spread** run one machine of 30 nodes left and was cut. Each of the other twelve lost 11 of
its 164 nodes and gained 14, so that run did not replace whole machines. In the **failed** run one machine of 167 nodes
replaced another, and its rebuilders choked its network. Every blob was read back, but the lost shards stayed lost.

## Three later changes

These ran after [the cure for congestion](congestion.md), and with nodes storing the high-water mark for each blob. The gateways' own VMs
first filled the fleet, and the cut came 11 to 15 s after the switch. Each had two gateways.

| | bar | 25 VMs in all | 2,000 nodes, small new machines: **one bar missed** | 2,000 nodes, one machine: **failed again** |
| --- | --- | --- | --- | --- |
| commit | | `37cc1ee` | `037cc5c` | `037cc5c` |
| storage VMs + new ones | | 18 + 1, one core | 13 of 6 cores and one of 2; + 15 of one | 12 + 1, 8 cores |
| nodes; leaving; cut | | 38; 2; 2 | 2,000; 30; 30 | 2,004; 167; 167 |
| cores of a gateway | | 4 | 8 | 8 |
| stored on a node; repair rate | | 408 MB; 7.1 MB/s | 31 MB; 447 KB/s | 12 MB; 172 KB/s |
| copied; rebuilt | | 124; 690 MB | 195; 714 MB | 379; **165 MB** |
| violations other than stalls, in operations | 0 | 0 in 3,115 | 0 in 4,509 | 0 in 7,625 |
| failed uploads; retries | 0 | 0 of 676; 0 | 0 of 987; 0 | 0 of 1,667; 3 |
| longest stall | 5 s | 3.29 s | 3.36 s | **14.64 s**, with 42 over the bar |
| the change, of its bound | | 69.8 s of 194 | 111.7 s of 213 | **gave up** at 215 s of 218, on 2,612 slices |
| upload p50, calm; changing | | 271; 281 ms | 231; 190 ms | 595; 761 ms |
| upload p99, calm; changing | | 1,954; 1,369 ms | 1,410; 1,043 ms | 3,892; 7,219 ms |
| their ratio | 2 | 0.70 | 0.74 | 1.85 |
| range p99, calm; changing | | 273; 194 ms | 272; 215 ms | 632; 1,180 ms |
| bytes received for each rebuilt | 1.25, from 25 MB a node | 1.032 | **1.325** | 13.0 when it gave up |
| survivors' reads over what they store; the worst node's | 2 | 0.76; 0.86 | 0.82; 0.97 | 1.07; 1.11 |
| `fsck` | clean | clean | clean | clean, 422 s after the switch |

The run on **25 VMs** had a T of 60 s, a `dead-after` of 20 s and a load VM of 4 cores. Its load, gateway and new VMs also sent
each storage VM a datagram every 12 s to keep the tunnels awake, in rehearsal for a larger fleet. Afterwards its two gateways took
1,000 uploads a minute with p99s of 0.7 and 1.0 s, and 518 MB/s flat out, with no failure.

The **small new machines** are the target's: one core, and two nodes that each rebuild from the whole fleet. The two that we
watched were 32 to 67% busy. Only 1.5% of the nodes left, all from one machine. Of the 1.325, rebuilders received 1.09 and the
rest was their requests.

On **one machine**, healing went on after the change had given up, and was whole between 378 and 422 s after the switch. That run's load
VM was slow even in the calm. Afterwards the same mix had a median upload of 708 ms from it, and of 115 and 221 ms from the
gateways' own VMs. So we can't say how much of its stalls was the storm's.

## Whole machines replaced on 2,000 nodes

These came after [the shorter calls](rebuild-order.md) of a rebuild. The first two are the target's change in all but the
number of machines: three that hold 8% of the nodes leave, and the one with 30 is cut, 9 to 12 s after the switch. `dead-after` was 20 s, and
the ledger's VMs had 2 cores. The third was meant to repeat the small new machines, but we put more nodes on a machine than it has ports for, and
670 didn't start.

| | bar | 35 VMs in all | 34 VMs in all | small new machines: **a third of the nodes missing** |
| --- | --- | --- | --- | --- |
| commit | | `14b2bc9` | `10ea54e` | `10ea54e` |
| storage VMs + new ones | | 23 of 4 cores and one of 2; + 3 of 4 | 21 of 4 cores and one of 2; + 6 of 2 | 13 of 6 cores and one of 2; + 15 of one |
| nodes; leaving; cut | | 2,000; 162; 30 | 2,000; 160; 30 | 1,330; 30; 30 |
| gateways, of 8 cores | | 4 | 2 | 2 |
| stored on a node; repair rate | | 42 MB; 609 KB/s | 31 MB; 458 KB/s | 51 MB; 749 KB/s |
| copied; rebuilt | | 5,624; 1,138 MB | 4,205; 804 MB | 258; 1,221 MB |
| violations, in operations | 0 | 0 in 4,208 | 0 in 4,482 | 0 in 4,083 |
| failed uploads (none was retried) | 0 | 0 of 913 | 0 of 990 | 0 of 929 |
| longest stall | 5 s | 3.08 s | 2.13 s | 4.13 s |
| the change, of its bound | | 92.3 s of 222 | 105.9 s of 234 | 89.6 s of 220 |
| upload p50, calm; changing | | 305; 327 ms | 223; 235 ms | 252; 221 ms |
| upload p99, calm; changing | | 1,938; 2,033 ms | 1,063; 1,174 ms | 1,711; 1,481 ms |
| their ratio | 2 | 1.05 | 1.10 | 0.87 |
| range p99, calm; changing | | 163; 1,876 ms | 286; 1,108 ms | 339; 269 ms |
| bytes received for each rebuilt | 1.25, from 25 MB a node | 1.146 | 1.163 | 1.119 |
| survivors' reads over what they store; the worst node's | 2 | 0.79; 0.94 | 0.75; 0.91 | 0.69; 0.82 |
| `fsck` | clean | clean | clean | clean |

The 1.163 has the nodes, the bytes on each and the cut that gave 1.325, though not its one-core machines. No bar covers the
ranges, whose p99 is from [the three or four seconds after the switch](real-machines.md#2000-nodes-with-whole-machines-replaced).

On the fleet that the first left, the archive's mix was raised in steps of 10 s, each gateway VM running its share. No request that ended
had failed. From 2,000 on, steps ran over and so overlapped, and we stopped the slowest gateway's last one unfinished.

| uploads a minute | MB/s up, until the last answer | upload p99 on the best and the worst gateway | retries of uploads | CPU of the 21 old storage VMs |
| --- | --- | --- | --- | --- |
| 1,000 | 247 | 0.4 s, 0.7 s | 0 | 33 to 82% |
| 2,000 | 362 | 0.7 s, **28.5 s** | 110 | 64 to 95% |
| 3,000 | 290 | 12.7 s, 16.7 s | 748 | 88 to 99% |
| 4,000 | 298, on three gateways | 16.7 s, 20.6 s | 2,144 | 95 to 99%, on two |

So **this fleet doesn't take 4,000 a minute**, or 2,000. One gateway VM's tunnel gives first, at a whole core, and then the processors of the
storage VMs, which have 22 nodes a core where the target has two. Uploads alone had filled it at 521 MB/s, with p99s of 1.2 to 2.3 s.
The primary's VM stayed under 40%.

## The release, on 25 machines

At `a24c6c5`, with `scripts/fleet-trial change`: 38 nodes on 18 one-core VMs, two gateways of 4 cores, a `dead-after` of 20 s and a T of 60 s.
One machine's two nodes left, and it was cut 9 s after the switch. A node stored 519 MB, and the repair rate was 9 MB/s.

| | bar | measured |
| --- | --- | --- |
| violations, in operations | 0 | 0 in 3,128 |
| failed uploads (none was retried) | 0 | 0 of 698 |
| longest stall | 5 s | 1.78 s |
| the change, of its bound | | 73.7 s of 196 |
| upload p50 and p99, calm; changing | p99 twice calm | 144 and 585 ms; 135 and 570 ms |
| bytes received for each rebuilt | 1.25 | 1.029 |
| survivors' reads over what they store; the worst node's | 2 | 0.79; 0.89 |
| `fsck` | clean | clean |

## A stall after the switch, on 2,000 nodes

The layout of [35 VMs](#whole-machines-replaced-on-2000-nodes) again, with `scripts/fleet-trial change`. 162 nodes leave each time. The second run was on the fleet that
the first left, with no cut, and with no coordinator on the primary's VM. The third is after [the cure](real-machines.md#lookups-queued-behind-healing), on new VMs.

| | bar | first: **failed** | second: **failed** | third |
| --- | --- | --- | --- | --- |
| commit | | `1a81059` | `1a81059` | `c91b5e0` |
| nodes cut | | 30 | 0 | 30 |
| violations, in operations (those that we saw were stalls) | 0 | **71** in 4,194 | **18** in 3,076 | 0 in 4,185 |
| failed uploads (none was retried) | 0 | 0 of 912 | 0 of 702 | 0 of 855 |
| longest stall | 5 s | **13.5 s** | **7.3 s** | 1.32 s |
| the change, of its bound | | 99.8 s of 222 | 65.3 s of 175 | 98.2 s of 221 |
| upload p99, calm; changing | twice | 555; **2,009 ms** | 787; 662 ms | 671; 703 ms |
| range p99, calm; changing | | 102; 9,389 ms | 191; 6,339 ms | 117; 134 ms |
| bytes received for each rebuilt, at about 40 MB a node | 1.25 | 1.148 | | 1.149 |
| survivors' reads over what they store; the worst node's | 2 | 0.84; 1.01 | | 0.80; 0.94 |
| the primary's VM, busy in the calm; at the switch | | 40%; 99% | 23%; 80% | 20%; 47% |
| `fsck` | clean | clean | clean | clean |

The third run's primary was a faster VM than the first's, so some of the gain is that.

## 2,000 nodes on machines of one core

The nearest to the target so far, with `scripts/fleet-trial change`. There were four gateways of 8 cores and three ledger VMs of 2, `dead-after` was 20 s,
and 30 nodes were cut about 15 s after the switch.

| | bar | 140 VMs in all: **failed** | 250 VMs in all: **one bar missed** |
| --- | --- | --- | --- |
| commit | | `e6a99cb` | `b26f951` |
| storage VMs + new ones; nodes on each | | 122 + 10; 17 | 224 + 18; 9 |
| nodes leaving | | 166 | 165 |
| stored on a node; repair rate | | 43 MB; 621 KB/s | 45 MB; 657 KB/s |
| copied; rebuilt | | 5,990; 1,279 MB | 6,320; 1,242 MB |
| violations, in operations (all were stalls) | 0 | **5** in 5,966 | 0 in 5,246 |
| failed uploads; retries | 0 | 0 of 1,341; 1 | 0 of 1,173; 0 |
| longest stall | 5 s | **7.33 s** | 3.69 s |
| the change, of its bound | | 165.9 s of 234 | 110.7 s of 233 |
| upload p50, calm; changing | | 266; 231 ms | 393; 361 ms |
| upload p99, calm; changing | | 1,416; 1,073 ms | 1,778; 1,656 ms |
| their ratio | 2 | 0.76 | 0.93 |
| range p99, calm; changing | | 318; 272 ms | 571; 444 ms |
| bytes received for each rebuilt | 1.25 | **1.825** | **1.293** |
| survivors' reads over what they store; the worst node's | 2 | 1.19; 1.47 | 0.79; 0.97 |
| `fsck` | clean | clean | clean |

The five stalls were in the first 10 s of the calm. The fill, at 2,400 uploads a minute, had run over into it, and the storage VMs' one core was at 100%.
**The second run doesn't clear the first:** it had half as many nodes a core, and its calm waited for the fill to end. The first also had that overlap in its calm p99,
which flatters its ratio.

Afterwards the 250 took 1,000 uploads a minute (224 MB/s) with p99s of 1.0 to 2.3 s. At 2,000 they took no more, 219 MB/s, with p99s of 6.9 to 42 s and 512 retries.
The gateways' tunnels were then at 85 to 95% of a core, and four of the five storage VMs that we looked at were at 100%. 3,000 was worse, and we didn't try 4,000. No request that ended had failed.

## A change on slow disks

The run on 25 VMs again, with a load VM of 8 cores and the cut 8 s after the switch. In the second, every storage VM's disk was held to 23 MiB/s from before
the calm, and uploads took about half of that. The new machine's uploads and repair rate together asked for more than it had.

| | bar | fast disks | slow disks: **stalls over the bar** |
| --- | --- | --- | --- |
| commit | | `9dc44d5` | `14b2bc9` |
| stored on a node; repair rate | | 507 MB; 8.8 MB/s | 489 MB; 8.5 MB/s |
| copied; rebuilt | | 125; 851 MB | 66; 931 MB |
| violations other than stalls, in operations | 0 | 0 in 3,036 | 0 in 3,682 |
| failed uploads (none was retried) | 0 | 0 of 664 | 0 of 804 |
| longest stall | 5 s | 1.98 s | **7.94 s**, with 4 over the bar |
| the change, of its bound | | 69.5 s of 189 | 96.6 s of 196 |
| upload p50, calm; changing | | 167; 193 ms | 1,151; 854 ms |
| upload p99, calm; changing | | 800; 941 ms | 4,837; 4,543 ms |
| their ratio | 2 | 1.18 | 0.94 |
| bytes received for each rebuilt | 1.25 | 1.031 | 1.029 |
| survivors' reads over what they store; the worst node's | 2 | 0.76; 0.84 | 0.87; 0.97 |
| `fsck` | clean | clean | clean |

Three of the four stalls were uploads of 44 to 61 MB that began in the calm, and two of those ran on past the switch. The fourth was in
the reading back.

## Other faults, on 25 machines

At `b507a9c`, on the fleet that the change left. No run had a violation or a failed upload, every
certified blob was read back, and `fsck` came clean. Medians are of 5 s windows; calm ones were 150 to 450 ms.

| fault | upload median | longest upload or read | retries |
| --- | --- | --- | --- |
| 2 machines (80 shards) partitioned for 20 s | 154 to 325 ms | 1.6 s | 0 |
| one machine's disk at 20 operations and 2 MB a second, for 20 s | 141 to 289 ms | 1.3 s | 0 |
| 30 ms between two halves of the fleet, for 20 s, with the standby on the far side | 852 to 1,026 ms | 3.8 s | 0 |
| power cut on 2 machines, restarted after 12 s | 206 to 429 ms | 2.1 s | 0 |
| the ledger's primary and its coordinator cut and silent; the standby promoted by script 2.5 s later | 2.7 s in one window | **7.2 s** | 13 reads |
| power cut on **every** node, gateway, coordinator and ledger at once, restarted after 2 s; three times in 75 s, twice during a change | up to 7.5 s | **16.6 s** | 1,413 uploads, 3,635 reads |

The last two are over the 5 s that a change is held to. After a total cut most requests were served
within 12 s; the four that took 15 s or more were waiting for their own TCP to notice that the gateway had gone.

The distance and the silent primary were [worked on](ledger-distance.md), and tried again at `9dc44d5`, on 25 VMs in all with
two gateways. Calm medians were 130 to 280 ms. Again nothing failed, and `fsck` was clean.

| fault | upload median | longest stall | retries of uploads |
| --- | --- | --- | --- |
| 30 ms between two halves of the fleet, for 20 s, with the standby and one gateway on the far side | 424 to 513 ms | 1.6 s | 0 |
| the primary and its coordinator cut and silent; the standby promoted 3 s later | 1.4 s in one window | 4.1 s | 0 |

## Throughput, on 25 machines

At `b507a9c`. Each 8-core gateway VM also ran its share of the load, with `shardtide bench`. Uploads alone, flat out (`--closed-loop --reads 0 --clients 16`) for 10 s:

| gateways | storage machines | MB/s of blobs | what is busy |
| --- | --- | --- | --- |
| 1 | 25 | 353 | the gateway's tunnel, at one core; its VM is half idle |
| 2 | 25 | 698 | the same |
| 4 | 25 | 935 | the storage VMs' one core, at 80 to 100% |
| 4 | 12 | 543 | the same |

The archive's mix, raised in steps of 12 s, on 4 gateways and 25 machines. Nothing failed or was retried.

| uploads a minute | MB/s up | upload p99 on the best and the worst gateway | CPU of two storage VMs |
| --- | --- | --- | --- |
| 1,000 | 231 | 0.2 s, 0.4 s | 22 to 35% |
| 2,000 | 538 | 0.4 s, 1.2 s | 37 to 66% |
| 3,000 | 649 | 0.8 s, 3.6 s | 68 to 83% |
| 4,000 | 901 | 1.1 s, 3.5 s | 58 to 84% |

What gives first is moving bytes: the slowest gateway VM starts to queue at 3,000, and at 4,000 the storage
VMs are near their flat-out limit. A ledger VM stayed under 10%.

## Power cut and rising load, on 100 machines

At `0df7c0e`, on the fleet that the change left.

Under load, the power was cut to all 92 machines of the fleet within 2.5 s, and they were started again 3.5 s after the
last. No violation in 881 operations, none of 191 uploads failed, every blob was read back and `fsck` was clean. The
longest stall was 17.5 s.

Then the steps as above, with each 4-core gateway VM running its share of the load, one of them 5 s late. Nothing failed
or was retried.

| uploads a minute | MB/s up | upload p99 on the best and the worst gateway | CPU of the gateway VMs |
| --- | --- | --- | --- |
| 1,000 | 243 | 0.4 s, 0.6 s | 16 to 31% |
| 2,000 | 448 | 0.4 s, 0.9 s | 33 to 54% |
| 3,000 | 624 | 0.6 s, 1.5 s | 47 to 67% |
| 4,000 | 759 | 1.0 s, 3.6 s | 55 to 82% |

Here the gateway VMs give first. Two storage VMs that we looked at peaked at 52% of their core, and a ledger VM at 32% of its two.

## Not run

**1,000 machines.** We rehearse on 100 to 250 first. Those rehearsals weren't clean, and we couldn't afford the rest. 250 is the most that has been run.

**4,000 uploads a minute on 2,000 nodes** with processors enough to take them.

**167 rebuilders on one machine**, since it last failed at `037cc5c`.
