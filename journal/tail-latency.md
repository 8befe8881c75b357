# The slowest uploads of a change

On fleet-2000 a change with crashes multiplied uploads' p99 by [4.7](fleet-figures.md), where the bar is 1.3.
**It is 2.6 with the ledger out of the way, so the bar is still missed.** One run with gateways and coordinators ahead of the nodes gave 1.7, but that is not in the program.
Later work brought it to [1.8](change-figures.md). The [last section](#when-the-slowest-uploads-fall) has a profile of what remains.

## Method

Temporary lines timed each stage of an upload and of a transaction. Runs had a calm of 15 or 20 s and seed 1, and were ended before their final checks.
*Idle* figures are of `--profile quick` on an idle machine of 32 cores, whose memory had been touched first. *Shared* ones are of the dev profile, while other work took a third to two thirds of the cores.
No p99 here rests on 500 uploads, and the 4.7 is from another day's machine and a release build.

## Why uploads waited for the ledger

On the shared machine the slowest upload took 14 s, by a loop that feeds itself:

1. Three coordinators worked their passes out at once, and overtook each other. After a heartbeat the loser did its pass under the lock.
2. A thread that needs 30 ms, among hundreds that are ready to run, takes a second. The lock was held for up to 1.5 s.
3. The reconcile loop also waited for the estimate of the time left, for up to 2.6 s.
4. Coordinators that lag refuse heartbeats, and nodes then send each to all three: up to 8,200 a second, for 2,160.

| remedy | what it gained |
| --- | --- |
| SQLite's writer runs a statement on the thread that reads it, and first looks for the lock after 0.1 ms, not 2. Transactions have a thread of their own in the coordinator, on PostgreSQL too | Shared and calm, at the median: taking the lock and reading 6.3 → 1.3 ms, committing 1.3 → 0.6 |
| Coordinators take turns at passes, by a [lease](../crates/coordinator/src/pass_lease.rs) that no upload waits for. Probes after a switch bring a liveness update forward only as far as the next reports | With the row above, shared: passes had the lock for 3.2 s of a change, not 5.9, and the slowest upload took 6.5 s |
| The time left is estimated beside the reconcile loop. A slow decoding no longer sends a pass under the lock | not measured apart |

On the idle machine a blob's commit then took 9 / 92 and 8 / 50 ms (p50 / p99) in the change, and 5 / 14 in the calm.

## Then they waited for the gateway's threads

The scheduler shares the cores out by thread, so a gateway that is encoding counts for as much as a few of 2,000 nodes. These runs changed priorities from outside, in the order given.
All had the remedies above, and reading back on repair's threads. Latencies are p50 / p99 in ms, of about 135 uploads in the calm and 125 in the change. Each change took 18.3 to 18.8 s.

| idle | calm | change | ratio | ranges' p99 | a stripe's encoding and quorum, in the change |
| --- | --- | --- | --- | --- | --- |
| coordinators and gateways at nice −10, `SCHED_IDLE` for repair | 74 / 193 | 110 / 340 | 1.8 | 38 → 89 | 67 / 156 |
| all alike | 81 / 214 | 157 / 518 | 2.4 | 33 → 108 | 78 / 225 |
| coordinators at −10 | 73 / 208 | 141 / 453 | 2.2 | 46 → 89 | 81 / 217 |
| **coordinators and gateways at −10** | 65 / 177 | 100 / 294 | 1.7 | 33 → 69 | 55 / 144 |
| `SCHED_IDLE` for repair | 66 / 183 | 106 / 368 | 2.0 | 39 → 68 | 58 / 158 |
| all alike | 69 / 187 | 131 / 457 | 2.4 | 28 → 116 | 71 / 193 |

The two with all alike pool to 514 over 200. `SCHED_IDLE` added nothing to the priorities, and would starve repair on a full machine.

Raising a priority takes a privilege, so [the patch](patches/nodes-yield.patch) runs the nodes of a large local cluster at nice 9 instead. It changes nothing for a fleet of many machines.
It stays out: that form was not timed on the idle machine, and on a full one it may starve repair.

## On full processors

These shared runs had 12 to 21 cores, with a load of 200 to 900 beside them, so they can't be compared closely. The later ones have other work on repair and admission too.

| | cores in the change | until the first leaver had retired, s | repair's CPU s | slowest upload, s |
| --- | --- | --- | --- | --- |
| a7f051d6 | about 17 | 28 | | 14 |
| with the first two remedies | about 20 | 25 | 90 | 6.5 |
| 6461e094, with that patch and the one below | not measured; about 17 | 101; 90 | not measured; 600 | 16; 13 |
| cf1f18f6, with neither | about 14 | 85 | over 160 | **28 gave up at 60** |

The 600 s had many handshakes in them, as if repair had fallen back to a costlier way. Neither that nor the last row was traced.

## The control plane

One shared run of each, so [the earlier ones](control-plane.md) had another load.

| | bar | before | now |
| --- | --- | --- | --- |
| 10,000 idle nodes: the lock | 5% | 7.8% | **6.6%** |
| a coordinator's cores | 0.5 | 0.54 | **0.51** |
| the slowest certificate at the switch; at the finish, ms | 250 | 307; 285 | **271**; 173 |
| a cold start of 4,000 nodes, s | 20 | 62 | **not up after 110**; with two patches, **58** |

The first cold start got about a third of its 12 cores, and logged 1,054 warnings of unwell nodes. The second got about half, took 360 processor seconds, and logged none. Starting the processes, one after another, took 23 s of it.
It had the nodes' niceness, and [fewer wakings](patches/fewer-wakings.patch): a node without a roll looks for it 20 times a second, and each volume that is healing has timers of its own.
That patch was not measured by itself, nor run in the simulator, and so stays out too.

## What is left

- For ten seconds the change keeps 23 to 29 cores busy, of which repair has 3 to 9. Every stage is then about 1.3 to 1.5 times as slow at the median, whatever its priority. Shared caches and sibling threads are a guess at why.
- Whole reads take 2 to 4 times as long at their p90 and p99. Until a crashed leaver's shards are rebuilt, gateways decode every old stripe.
- Two of the three slowest seconds of the best run had no repair at all: that of the switch, and a late one that is slow in every run of this seed. A run of the same timeline with no change would show how much of the ratio is the seed's.
- An upload still takes two transactions after its quorum. Together they are 6 ms of 65, so merging them was not tried.

## When the slowest uploads fall

**They fall in seconds 2 to 6 of a change of 16, when it keeps up to 26 of the 32 cores busy. No one stage is to blame. Nothing was changed for it, and the bar is still missed.**

These are release builds of 316d4fab with [each stage logged](patches/upload-stages.patch), on an idle machine of 32 cores and tmpfs, with no time stolen. The calm was 18 s, and runs ended before their final checks.
No request was retried. Each phase had 110 to 130 uploads, so a p99 is the second slowest, and the ratios are only a guide: they show no gain over the 1.8, or over storm-400's 1.45.
Every run is here, in its order, with p50 / p99 in ms.

| workload and seed | calm | change | ratio | slowest | ranges' p99 | the phase, s |
| --- | --- | --- | --- | --- | --- | --- |
| fleet-2000, 1, with a sleep in place of the change | 45 / 114 | 46 / 119 | 1.04 | 142 | 24 → 21 | 18.9 |
| fleet-2000, 1 | 43 / 105 | 63 / 195 | 1.9 | 268 | 21 → 40 | 15.5 |
| the same, with gateways and coordinators at nice −10 | 43 / 105 | 58 / 167 | 1.6 | 191 | 20 → 33 | 16.1 |
| fleet-2000, 2 | 45 / 124 | 66 / 170 | 1.4 | 208 | 54 → 62 | 15.6 |
| the same, at nice −10 | 42 / 107 | 57 / 161 | 1.5 | 220 | 41 → 49 | 15.8 |
| storm-400, 1 | 34 / 97 | 38 / 106 | 1.1 | 125 | 18 → 21 | 16.9 |

The two seeds pool to 195 over 119, or 1.6, and with the priorities to 167 over 107, also 1.6. The first row shows that the ratio is not the seed's.

Seed 1 by the second, with the switch at 0.3 s, the crashes at 2.7 and the first leavers unplugged at 15.2. In the calm an upload takes 32 ms and 1.3 more for each MB.
The last row has each second's worst upload, as a multiple of that. With no change it was 0.9 to 1.7, and once 2.3.

| second | calm | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 to 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| busy cores | 8 | 16 | 19 | 21 | 21 | 26 | 26 | 17 | 14 | 14 | 14 | 7–10 |
| repair's, outside the kernel | 0 | 0.4 | 1.5 | 2.0 | 3.8 | 4.6 | 5.2 | 3.6 | 2.5 | 2.0 | 1.5 | 0–0.5 |
| coordinators' | 0.5 | 1.9 | 2.6 | 2.0 | 2.0 | 2.2 | 1.6 | 1.0 | 1.0 | 1.2 | 1.0 | 0.7–1.1 |
| the worst upload | | 3.0 | 2.6 | 3.1 | 1.7 | 3.0 | 3.3 | 1.5 | 1.7 | 1.6 | 1.4 | 1.1–2.2 |

In both seeds the six uploads that lost the most time began between 2.1 and 5.4 s. The newcomers start before this phase, and the slowest uploads then took 124 and 167 ms.

| a stage's mean / p99 in ms, seed 1 | calm | change | change, at nice −10 |
| --- | --- | --- | --- |
| the editor sends the body | 10 / 53 | 14 / 67 | 17 / 82 |
| a stripe is encoded, and its calls begun | 10 / 22 | 15 / 64 | 12 / 31 |
| its quorum | 11 / 21 | 17 / 60 | 14 / 34 |
| the check of earlier stripes | 0 / 0 | 3 / 20 | 3 / 14 |
| the commit | 4 / 8 | 8 / 37 | 6 / 23 |
| the mark, and the last transaction | 9 / 20 | 15 / 63 | 12 / 32 |

Encoding calls nobody, and slows as much as the rest, so the wait is for processors and not for the ledger's lock. The priorities halve the gateway's stages at their p99 in this seed, and cut a quarter in the other.
But the load's own threads then wait: the body's p99 went from 67 and 76 to 82 and 106.

Two things are left to try:

- **A longer stagger.** It is meant to take 8 s for 1,000 holders, but at most an eighth of the bound, which here is 5 s. So all reading back, and every volume's healing, begins in the first third of the change, and the last third is nearly idle.
  [The patch](patches/longer-stagger.patch) makes it 10 s. **It was neither timed nor tested,** and so stays out. It may lengthen the change, and takes slack from a bound that [full processors](full-processors.md) already break.
- **The check of earlier stripes** takes 3 ms at the mean in a change, whatever the priority, and under 0.5 in the calm. It asks the nodes only if the last stripe's answers leave something open. Why that takes longer in a change was not traced.

One more run, of the dev profile under `perf`, was on the shared machine at a load of over 100. Its change took 129 s, and its slowest upload 58 s, with 455 retries. Commits took 2.3 s at the mean, and quorums 0.4.
So on full processors the ledger is still what uploads wait for.
