# The slowest uploads of a change

On fleet-2000 a change with crashes multiplied uploads' p99 by [4.7](fleet-figures.md), where the bar is 1.3.
**It is 2.6 with the ledger out of the way, so the bar is still missed.** One run with gateways and coordinators ahead of the nodes gave 1.7, but that is not in the program.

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
