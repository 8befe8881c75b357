# Editors and a change on full processors

**The problem.** With no core idle, the fourth and fifth promises were broken. **Floods now meet their bars, and no upload of fleet-rush gives up. A change on full cores is still late.**
Single runs of 2e73d6c0, on an idle machine of 32 cores:

| | |
| --- | --- |
| fleet-rush | Three violations: 941 operations gave up, a stall of 17 s, and a change of 70.9 s against a bound of 43.5. Calm uploads' p50 / p99 was 4.9 / 59 s, where the bar is under 1 s. |
| busy-change | 53.8 s, of a bound of 27.3 |
| fleet-storm | 27.3 s of 42, with uploads' p99 4.7 times the calm one |
| overload | Clean, but its flood was only 2.3 times the capacity by then, so it doesn't count. |

Unless it says otherwise, each figure below is one run of `--profile quick` on such a machine, on the grid and tmpfs. Clusters of four cores ran side by side, on cores of their own.
*Shared* figures are of the dev profile, on a machine that was busy with builds.

## fleet-rush's budget

A second of it has 67 uploads of 5.4 MB, 80 whole reads and 67 ranges. That is about 170,000 calls, or 85 for each node.

| cores | uploads | whole reads | ranges | idle | the load | all |
| --- | --- | --- | --- | --- | --- | --- |
| at a lone request's cost | 26 | 12 | 2 | 2 | 1 | 43 |
| at [the floor](cost-of-a-call.md#the-floor) for calls that each wake a node | 7 | 4.5 | 0.7 | 2 | 1 | 15, and 3 for coding and hashing |

The change adds some 190 CPU s. So a third has to go before the calm fits, and more for the change.

**A read can't ask fewer nodes.** The grid's parity would let 768 whole slivers stand for 850 primaries, at 18% more bytes. A range needs its block of 64 KB and the tree, and asks for nothing else.
Lookups are cached for a second, and hearings and rounds of marks were shared already. A cache of stripes was not built: here a blob is read twice, through four gateways.
Nor can frames be shared, since each connection carries a call in 100 ms. **What calls can share is a node's waking,** which is most of their cost.

## Sharing a waking

We had expected that to happen by itself on a full machine. It doesn't: the scheduler runs a node that has slept at once, ahead of the gateways, so the queue forms in the gateways
and every call has its own waking. That is why fleet-peak's uploads cost as much as lone ones.

One shared run of an earlier build, at fleet-rush's load, with the nodes' threads changed as it went:

| nodes' threads | as they were | `SCHED_BATCH` | and nice 9 | and nice 19 |
| --- | --- | --- | --- | --- |
| uploads a second, beside 110 to 180 reads | 7–16 | 12–23 | 16–27 | 42–57 |
| nodes' time slices a second | 100,000 | 110,000 | 85,000 | 30,000 |

**Nice 19 was not kept.** On four cores such nodes missed their heartbeats a thousand times in one run, and any other program starves them.
Instead a node [sleeps on](../crates/host/src/moderation.rs) for a moment. It is `--batch-calls`, which `local` sets from 30 nodes a core. A real storage machine has a few nodes to a core, and no need of it.

The first version slept for up to 0.1 s while its own thread waited for a processor for over some part of the time. fleet-rush's calm:

| | uploads' p50 / p99, ms | cores: nodes + gateways |
| --- | --- | --- |
| from 4% of waiting | 1,644 / 4,409 | 16.8 + 11.1 |
| and 6 threads a gateway, and inline commits of up to 5 ms | 2,176 / 6,048 | 17.0 + 9.9 |
| those, with `SCHED_BATCH` for all and Reno | 396 / 1,296 | 17.6 + 10.3 |
| those of the second row, from 1.5% of waiting | 453 / 949 | 17.1 + 10.1 |

All four kept up with the load. By itself it took `overload`'s capacity from 120 to 148 MB/s.
But one request to 400 nodes on four cores has them all wait too, so the calm's ranges there went from 9 to 74 ms. Now it goes by the processors' idle time. With that, a lone upload took 0.4 s while other programs
filled the cores (shared), since timers used up its saved wakings. So only wakings that serve calls count, and only from 30 calls a second. That gives most of `overload`'s gain back.

Three smaller things, found by profiles and not timed apart:

- **A second put woke the writer's thread,** so a node lost its inline commits just when calls came together.
- **Sets of under 256 extents were compared an extent at a time,** with a search and a splice for each. Every open lease is such a set, and that was a tenth of the nodes' time in `overload` (shared).
- **A read set a timer for each of its 850 answers.**

And in a flood, 55% of a gateway's time was the kernel's, where it is 33% otherwise (shared). Two fifths went on draining refused uploads. Waiting 0.1 s for their clients to hang up changed nothing,
since their kernels send what is queued. Now one byte follows the answer, which has a closed socket reset. That was not timed apart.

## Repair's share

Repair's threads have a tenth of an editor's weight. In busy-change they got 0.7 of the four cores (shared).

| weighed | why not |
| --- | --- |
| [The editors' priority while it is starved](patches/repair-priority.patch) | It takes a privilege, and the editors' backlog then gave up. |
| A lower limit on stripes under way | One stripe wakes every node, and so fills four cores. |
| Gateways that all pause for a part of each second | In a flood the nodes have 1.5 s of work queued, so nothing would come free. |
| Giving way whenever repair waits | After 30 crashes repair fills the processors by itself, and holding editors back gains it nothing. |

**Built, and [taken out again](#why-the-pace-was-taken-out):** in a change each gateway asks two dozen nodes for the scheduler's own counters. Repair is starved if it waits for a processor for 15% of the time,
and has under two thirds of what the nodes use. After three such samples in a row the gateway paces its transfers, down to a quarter of their rate at most.

In busy-change that took repair from 1.0 cores to 1.5, **and the change was still unfinished after 45 s.** With no editors at all it then took over 35 s and 60 CPU s (shared), much of it for handshakes.
No share makes a bound true that the whole machine can't keep, so repair had to get cheaper too. In fleet-rush the change took 24 s of 48, but uploads' median in it was 12 s.

## Results

One run each of 424ff022's code, which also has cheaper repair and fewer copies. Only the first had its final read-back and `fsck`: the others were interrupted before those.
Puts' and gets' lone cost, fleet-peak, fleet-2000 and fleet-storm were not timed.

| | calm uploads' p50 / p99, ms | in the change | the change, and its bound, s | uploads that gave up |
| --- | --- | --- | --- | --- |
| fleet-rush, the first run on its machine | 1,261 / **6,584** | 20,755 / 53,482 | 50.1; 52.7 | 0 |
| the same with no pace | 511 / **1,126** | 9,579 / 41,525 | **unfinished at 50;** 49.2 | 0 |
| busy-change, whose calm took 73% of its cores | 150 / 1,094 | 1,607 / 8,140 | **unfinished at 45;** 27.6 | 0 |
| with 0.7 of that load, and 50% | 96 / 1,221 | 1,240 / 6,560 | 22.6; 25.3 | 0 |
| with blobs of up to 16 MB, and 4,000 more a minute in the change | 76 / 357 | 70 MB/s | **36.9;** 22.6 | the flood's excess, and 4 reads |

Both runs of fleet-rush reached the workload's 26 GB and stopped offering uploads early, which is a warning. The first had 32,515 retries, and its ratio of p99s is 8, where the bar is 2.

| | bar | `overload`, at 5.2 times its capacity | `overload-disks`, at 4.2 |
| --- | --- | --- | --- |
| uploads' MB/s in the flood, of the capacity | 0.8 | 0.84 (110 of 131) | 0.90 (60 of 67) |
| bytes written for each saved, over the calm's | 1.2 | 1.04 | 1.04 |
| failed reads; the longest stall, s | 0; 5 | 0; 1.4 | 0; 2.0 |
| p99 afterwards, over the calm's: uploads; ranges | 2 | 1.0; 0.9 | 1.7; 1.97 |
| failures afterwards; nodes called unwell | 0 | 0 | 0 |

## Why the pace was taken out

The [check of the promises](promise-checks.md) on 5fb92932, on a machine that other programs kept busy, turned the pace on in nearly every change. With only 4 to 14 requests open,
uploads got 503 and some requests took 10 to 20 s. The door counted a pace as saturation, and a gateway that had been nearly idle was held to two stripes a second.
So it broke the fourth promise at a light load, and it had not saved the fifth in busy-change. Without it fleet-rush's change is late, as in the table's second row.

[The patch](patches/pace.patch) applies to the commit that adds it. Before it goes in again, a pace alone must refuse nobody, no work may wait over about 2 s for it,
and it must not come on when editors take too little of the processors to matter.

## Where a starved change goes

**Two loops that multiplied repair's work are broken, but a starved change is still late.** The priorities and the cached reads are only patches, and the program as it is was not run in these cases.
Each figure is one run of the dev profile, on pinned cores of a machine that builds kept at a load of 25 to 900, with a shorter calm and no complete read-back or `fsck`.
Every 4 s a script summed each thread's `schedstat` by role. The crashes came at different points of the copying, so the runs had different amounts to rebuild. Trust the counts, and not the seconds.

### busy-change: a few threads have all the work

At a2989d83 the change gave up on its successors after 55 s, of a bound of 26.5. Little work was wasted: 16 passes began again for a failed sum, and there were 463 echoes.
But repair had 0.4 to 1.2 of the four cores, and its threads waited 10 to 150 ms for each time slice, where the nodes' others waited 3.
Holders made 2,065 calls for decodes and helpers read 1 GB, yet **seven stripes were decoded in a minute.** Only about 16 nodes decode, each with a tenth of the weight of one of 400 editors' threads.

### 2,000 nodes on 14 cores: three loops

The first run was of 9144305a, which still had the pace. 375 operations gave up, and no upload succeeded for 42 s.

1. **The ledger.** From the switch on, transactions failed with broken pipes and "database is locked", which fits a coordinator that is starved for the writer's 2 s. Coordinators with a stale cache then refused heartbeats, for which nodes
   logged 27,000 warnings, and rosters, which ended 2,100 passes.
2. **Time without a roster counted as a failure of copying.** By the time the ledger was back, copying's turn was over. Successors copied 27 MB and rebuilt 405, though 130 of the 160 leavers were sound.
   Now that time licenses no costlier method, and copying gets its first turn afterwards.
3. **The check of a successor's reach.** If two of 32 echoes took over a second, it dialled the volume's other thousand nodes. In one run there were 59,000 echoes, and 79,000 dials in the change.
   Now, with over 256 others, it waits for the sample's own timeouts. A successor that is cut off finds that out about 2 s later.

We had guessed that expired rolls drove it. They ended only 216 passes, nearly all in the first outage.

| | the change, s, of a bound of about 35 | MB copied; rebuilt | echoes | warnings of refused heartbeats | uploads in the change |
| --- | --- | --- | --- | --- | --- |
| a2989d83 | 33 | 423; 33 | 2,600 | 2,300 | p99 11 s |
| [coordinators at nice −9](patches/coordinators-first.patch), set from outside | **71, and ready at 93** | 345; 106 | 23,900 | under 30 | p99 14 s |
| and [repair's priority raised](patches/starved-repair.patch), with [cached reads](patches/cached-repair-reads.patch) | **unfinished at 45** | 300; 42 | 59,000 | 3,150 | **48 gave up at 60 s** |
| and loops 2 and 3 broken | **unfinished at 65** | 435; 83 | 3,750 | 1,600 | **59 did** |

So a2989d83 doesn't always collapse. The last step removes the echoes, but no combination kept the bound. With repair's priority raised, gateways had 0.4 to 1.2 cores where they had had about 2,
and their clients hung up. On 400 nodes that priority gave changes of 12 and 16 s, and 12 at nice −5. But those runs had only 0 to 21 MB to rebuild, and uploads' p99 was 14 to 24 s.
The cached reads and the remedy for loop 2 were not measured by themselves.

Two comparisons failed. Clusters at nice 19 lost their cores to other programs, which also speaks against [niced nodes](patches/nodes-yield.patch). And five side by side, among builds, collapsed before their change.

Next, time the priorities on an idle machine, with gateways raised too. Raising only decoders and adders was not tried.

### The door

Any upload that failed after 1.5 s at the door counted as a client that had hung up. For ten seconds a saturated gateway then refused even a few clients.
Now the request records whether its body was cut or its handler dropped, and only that counts.

With up to 3,154 editors at once on 20 nodes, each taking a minute over 1 to 4 MB, all 4,540 uploads were saved, but **50 tries were refused,** where the bar is none.
The gateways named the nodes' disks, which were in memory. The machine's load was 500 to 800, so the cluster may not have been below its capacity.

## Left

- **With the pace, in busy-change editors hardly gave way:** they kept 70 MB/s of 79, and repair had 0.9 cores. That was not traced. A few nodes now make most of the sums, so a sample's mean may miss their waiting.
- fleet-rush's calm still takes 28 to 30 cores, 12 of them the gateways'. In the run with no pace its p99 was set by the first seconds, before calls had begun to gather.
- An idle node wakes 12 times a second, mostly for timers.
