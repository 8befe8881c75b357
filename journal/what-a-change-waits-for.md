# What uploads wait for in a change

[Pacing](pacing-a-change.md) left fleet-2000's ratio where it was, so we timed each upload's stages, and the processors by the second.

**At 400 uploads a minute the slowest are those in flight at the switch, and they wait for their mark.** Pacing can't help those. **At 4,000 a minute the machine is full from the switch on, and a backlog builds.**
Two changes made a change cheaper, by far less than half. No bar is met.

## Method

[A patch](patches/profile-change.patch) logs the stages, and has the script. Release builds ran in turn on an otherwise idle machine of 32 cores, with disks in memory and `perf` sampling at 99 Hz. The calm was 20 s.
Runs ended with their change, so nothing was read back or checked. Every run is here, in its order. A p99 of fleet-2000 is the second slowest upload, so it is only a guide.
*Before* is the program with redelivery and the marks' own connections. *After* adds the two changes below.

| | | calm: p50; p99, ms | change | its s | dials | coordinators' extra CPU s | repair's, on the old nodes; the new |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fleet-2000 | before, the machine's first run | 50; 136 | 71; 1,212 | 25 | 18,100 | 28 | 70; 22 |
| | after | 59; 168 | 63; 184 | 26 | 16,400 | 23 | 44; 14 |
| | before | 50; 116 | 55; 444 | 25 | 17,500 | 24 | 38; 17 |
| | after | 47; 106 | 63; 253 | 24 | 16,400 | 22 | 39; 12 |
| fleet-rush | before | 143; 308 | **24,463; 60,009** | 72 | 39,500 | 82 | 151; 28 |
| | after | 147; 309 | **3,166; 12,347** | 30 | 31,400 | 46 | 95; 27 |

In the first run 24 s of repair's went on clearing pages, which the host had yet to provide. That may be why first runs are always worse.

## At 400 a minute

Two runs had their stages printed. In one, the five slowest uploads all began 0.5 to 0.8 s after `epoch advance` was started. In the other, three of the five did, the two slowest among them. Times are in ms:

| an upload | ms | the body | its stripes | their check | the ledger | the mark |
| --- | --- | --- | --- | --- | --- | --- |
| the calm's mean | | 15 | 27 | 1 | 6 | 8 |
| 30 MB | 473 | 25 | 30 | 18 | 6 | **392** |
| 33 MB | 444 | 33 | 69 | 12 | 12 | **317** |
| 3 MB | 402 | 4 | 23 | 2 | 13 | **358** |
| 5 MB, in the other run | 253 | 6 | 55 | 6 | 49 | **137** |
| 48 MB, in the other run | 449 | 33 | **313** | 28 | 49 | 24 |

From the second second on, no upload took over 2.0 times the calm's time for its size in the one run, or 2.8 in the other. The crashes, at 2 s, and their detection, at 12, hardly show. About 1% of a change's uploads meet the switch, so it sets the p99.

Why the mark is slow then was not traced. The switch's row has the whole `Fleet`, and each gateway's next mark takes it to 227 nodes, which decode it a byte at a time. Or it is the read lease of the old epoch.

## At 4,000 a minute

The calm takes 26.5 cores, and the change adds 4 to 11 for 20 s. So every stage queues, the ledger and the mark most: 1.1 and 1.2 s at the mean, for 13 and 30 ms.
**Both runs are worse than [the 4 s](after-the-redesigns.md) of 57fa626b, whose calm was three times as slow.** Before the two changes uploads gave up. These are single runs on another machine, under `perf`, and what has got worse was not found.
Nor can one pair show that the two changes are why the second was better.

## The two changes

They were not timed apart, but each has its own column.

- **[Asking only about the moving shards that the sums need.](../crates/node/src/heal/grid/terms.rs)** A rebuilder asked both ends of all 80 moving shards of each volume. With up to 64 extents to rebuild, it now presumes that they are with
  their leavers, and asks only where a term lies. If over half of those are lost it is a storm, and it asks all. The new nodes' repair fell from 17 CPU s to 12 and 14.
  We expected 6,000 fewer dials, and **got 1,100.** A node keeps a connection for all its volumes, so one volume that asks all may undo the rest. A real archive's repairs are long, and gain nothing.
- **[The newest rows of the record of edits](../crates/coordinator/src/recent_rows.rs) stay in a coordinator's memory.** After a switch 1,000 holders each fetch up to 100 s of rows. The ledger is still asked each time, and must have
  the last row that is kept. It gains about 2 CPU s at 400 a minute. We took the query for most of the cost, and **it was the decoding:** some 20 s of the 46 that are left at the peak are in the decoder.

Signed pages could be shared instead. But holders ask from different rows, so each would store rows twice, or make many more calls. That was not built.

## On 500 machines

One run of each, on 38fdf67a, which has scattered successors and neither of those two changes. At 400 a minute healing was even: half of the new machines had finished at 73 s, and the last at 87.
Uploads' p99 went from 1.7 s to 3.6, around the switch again, while the coordinators sent 34 MB/s of control traffic.

At 4,000 a minute the change missed its bound of 187 s. All 32 new machines were full, each with five nodes on one core. These are the means of one node's counters on each, for its whole life:

| | calls served | MB stored |
| --- | --- | --- |
| inventory queries from other nodes | **11,000** | |
| uploads' puts | 10,000 | 161 |
| fetches for reads | 7,000 | |
| audits | 4,900 | |
| its own copies; rebuilds | | 90; 34 |

So they served more queries than puts, each on 1,100 connections, and uploads brought more bytes than the change did. Every pass that starts over asks all the moving nodes again, and these logged over 5,000 such passes.
2,810 followed a failed sum, and 763 a refusal as an unknown caller, while the ledger was overloaded. They also called 608 different peers slow. A full node sees everybody as late,
and [nothing yet stops it](pacing-a-change.md#left-and-not-built) from going round them. That is our reading of the counts: no profile was taken.

## What is left, the likeliest gain first

The first two [have been done since](the-switch.md), and the patch has been brought up to date.

1. **Keep each row's removals beside it,** so that a page is signed without decoding its rows. That is the likely use of those 20 s.
2. **Trace the mark at the switch.** Without that second, fleet-2000's slowest uploads took about 250 ms.
3. **Slow a short change on full processors.** Work of under 30 s is only spread, and at the peak repair took 8 to 10 cores in seconds 8 to 14, with a bound of 45.
4. **Let a pass that starts over keep the answers that it has,** and call no peer slow from a full machine.
5. Repair on the old nodes is flat. No function has a tenth of its 38 s.
6. There are still four rules for calling a peer slow.
