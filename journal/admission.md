# Admission by delay

**The problem.** [The first design](overload.md) bounded bytes. A gateway with 4 GB took on far more than its editors would wait for, they hung up and sent again, and the nodes stored and
deleted what nobody wanted ([C6](bugs/C6.md)). At four or five times its capacity b7cba580 kept 0.3 to 0.4 of it.

## The design

[`client/admission`](../crates/client/src/admission/mod.rs) has three parts, once for uploads and once for reads.

1. **A limit** on the stripes under way. Work that took d under a load L would have taken the target, 1.5 s, under L × 1.5 / d. It follows that once a round, by medians. So it needs no word from the
   nodes or from other gateways, and works for any bottleneck. A quorum leaves out the slow nodes, and a read is timed by its middle answer.
2. **A queue** before it, in which the token with least under way goes first. Waiting there costs the cluster nothing, and ends when the client hangs up.
3. **A door,** which holds a new transfer while the backlog *that its token would wait behind* is over half a target. It refuses only after two slow rounds in a row, and only a crowd.

The crowd is 32, counting those who have been told to come back. So it is a count of clients, and the old promise to a few stands. C6's attempt let 32 *in* at each gateway, which was 20 s of work.
Here they wait outside.

It replaces admission by the number waiting for a memory pool. The pools stay, as bounds on memory, and a wait for one counts as delay.

| weighed, and not built | why not |
| --- | --- |
| A target relative to the least delay seen, as in Vegas or BBR | It needs the queue drained now and then, which gateways can't do alone. |
| The nodes' own queueing delay as the signal | A starved node's queue is in its socket, where it can't time it. |
| A deadline in each `Put` | A gateway doesn't know its editor's. It sends `Withdraw` when one hangs up, to nodes that are a second late. Fetches are not withdrawn. |
| A door that never holds anybody | The first seconds of a flood are admitted before any delay has been measured. |
| Last in, first out at the door | A few clients in a closed loop would starve one of their number. |

## Results

Three runs of 64047a8f in the dev profile, on the grid, on an idle machine of 32 cores. `overload` is 400 nodes on four cores, offered five to six times their capacity for 40 s by editors who hang up after 10.
`overload-disks` is 16 disks of 8 MB/s, offered four times theirs. The two ran side by side, on cores of their own. b7cba580 was not run again.

| | aim | `overload` | `overload-disks` |
| --- | --- | --- | --- |
| uploads' MB/s in the flood, of the capacity | 0.8 | **0.63**, 0.83, **0.57** (36, 50 and 39 MB/s) | 0.93, 0.93, 0.94 |
| bytes written for each saved, in the flood and after, over the calm's | 1.2 | 1.11, 1.02, 1.19 | 1.08, 1.08, 1.07 |
| failed reads; the longest stall, s | 0; 5 | 0; 2.2 | 0; 1.8 |
| uploads' p99 afterwards, over the calm's | 2 | 0.6, 0.4, 0.4 | 1.3, 1.7, 1.7 |
| ranges' p99, the same | 2 | 1.3, 1.4, 0.5 | **2.4, 2.3, 2.7** (207 to 299 ms) |
| failures afterwards; lines about dead nodes in the coordinators' logs | 0 | 0 | 0 |

With 16 clients flat out on 20 nodes, timed in turn with b7cba580, uploads were 1,569 to 1,651 MB/s against 1,329 to 1,663, and reads 3,815 to 3,945 against 3,872 to 3,927.
About 3,000 editors at once, each taking 30 s over an upload, had no refusal in 4,431 uploads (one run). When 3,000 all ended in the same seconds, which is past the capacity, new ones were refused.

We didn't find where `overload` loses the rest. Refusing 250 uploads a second, with their bodies, seemed to cost the gateways a tenth of the four cores, and the first scrub begins about then.
That scrub is also our guess for the ranges on slow disks, since the calm is measured before it.

## What each step gained

One run each of the dev profile on the grid, with four workloads side by side on their own cores of an idle machine of 32. `overload` is 400 nodes on four cores, and `overload-disks` 16 disks of 8 MB/s.
The figures are the flood's MB/s, and bytes written for each that was saved.

| | `overload`, of 40 to 49 | `overload-disks`, of 62 |
| --- | --- | --- |
| a limit of 1 s on sealing, quorum and commit | collapsed; 3.97 | 58; 1.83 |
| + the next three, and a target of 1.5 s | 37, and in another run 20; 1.79 and 1.94 | 59; 1.82 |

What was wrong with the first version showed only on saturated processors:

- **Abandoned stripes looked quick.** Each had timed only its sealing, so the limit rose from 3 to 128 while nothing was saved. Now unfinished work counts only if it is late.
- **The marks' rounds were not counted,** though each waits in the same queues as a stripe.
- **Bodies on their way were not counted** after half a second. A starved gateway is slow to receive them, so it let in more. Now one that has begun fast counts for 2 s. A slow editor never does.
- **The least limit was 3 stripes.** A round of marks costs the same for one upload as for twenty, so a low limit made uploads dearer, the delay stayed, and the limit stayed low. That is the run of 20 MB/s. It is now 12, unless that takes over 3 s.
- **Reads shrank into small pieces,** since a first piece is a share of the pool. Each looked cheap, so more reads came in, and 4,462 were cut short. Now a reader that keeps up has one turn for a whole stripe: 544 were.

Three changes are separate from admission:

- **The mutex** around the last check of the ledger woke its waiters one by one. With the prototype of [`SingleFlight`](../crates/client/src/single_flight.rs) alone, failed ranges fell from 238 of 503 to none.
- **The routine scrub** begins a minute after a start, with a twentieth of the repair rate, which kept a slow disk 72% busy. Kept to a tenth of the disk's time, the uploads' p99 after the flood was 385 ms, and had been 583 (on a busy machine).
- **Turns for missed writes:** two at once, and one more for each 50 nodes, until the pass ends or for 3 s. In the simulator all 50 nodes of a crowded machine counted as failed, and now none does.
  A fixed pace was rejected by arithmetic: what that machine can take would have 20 idle nodes wait 20 s. A node that a change is waiting for needs no turn.

## A cluster that is slow without load

[Slow nodes and a slow ledger](slow-is-not-full.md) have since got a rule of their own.

If a lone stripe takes over the target, the limit sinks to its least for nothing. After four late rounds there, with no fall in the delay, the target becomes 1.5 times the delay, and 3 s at most.
But another gateway's queue looks the same, so in a model three gateways raised each other to the most and stayed there. Hence the low cap, and a raised target sinks by 2% in each late round.
That costs a truly slow cluster about a third of its capacity in a flood, in the same model.

With ten gateways before a cluster of 20 stripes a second, their first limits alone are 16 s of work. The model then loses the first 15 to 20 s of a flood.

## Left

- On saturated processors, a change with 30 crashes in a flood took 60, 15 and 61 s of a bound of 24 to 26, in three earlier versions. The last version has been tried only in the simulator, where it keeps the bound. Repair has no sure share of a processor.
- A flood of 200 whole reads a second on those four cores left about 10 MB/s of reads, and half of the usual uploads. Since then a read is refused before its lookup, which has not been measured.
- There the bottleneck is mostly named as the ledger, since the coordinators share the cores.
- `shardtide`'s own commands backed off at random, and didn't read `Retry-After`. They [do now](bugs/retry-after.md).

## Metrics and limits in release 0.2

| | |
| --- | --- |
| A transfer that has begun | is slowed, and not refused. An upload in parts has begun once one part is saved. |
| A new one | may wait before its body is read. If 32 clients are waiting or due back at that gateway, or one has lately given up, it gets 503 within half a second, with the cause `overload`. |
| `Retry-After` | is random, from 1 s up to between 2 and 10, by the size of the crowd. |
| Another token's flood | takes turns with it. Give each team or tool its own token. |
| Reads | have a limit of their own, so a flood of uploads only slows them. |

Each gateway limits the stripes that it has under way, so that one takes about 1.5 s from its turn to its answer. It goes by what most
nodes do, so a few slow ones are no overload. Nor is a slow editor, or a stall of under 15 s unless that fills the gateway's memory.
The work of an editor who hangs up is dropped, also from the nodes' queues.

Processes that share a saturated machine all wait for its processors, and any of them may be named.

| a gateway's metric, by `transfer` | |
| --- | --- |
| `shardtide_shedding`, also by `bottleneck` | 1 if it has refused a transfer in the last 10 s |
| `shardtide_admission_delay_seconds` | the median time that a stripe has lately taken |
| `shardtide_admission_limit_bytes` | what may be under way. A stripe counts as its size and 8 MiB |

- Each gateway begins with room for 8 full stripes or 32 small ones. With many gateways before a small cluster, the first seconds of a flood make a long queue.
- A gateway that shares saturated processors with the nodes does well under its capacity in a flood of reads.
- A change needs processors too, and [may still outlast its bound](full-processors.md#results) where a hundred nodes share each core and editors fill them.

In a flood of four or five times their capacity, slow disks go on saving 0.90 of it, and four saturated cores 0.84, in one run each.
[The journal](full-processors.md#results) has the method, and the other figures.

## Sharing in release 0.3

- A wait of up to about 4 s for slow nodes or the ledger is no overload.
- A new transfer may wait. If 32 clients are waiting at its gateway, or one has lately given up, it gets 503 with a `Retry-After` of 1 to 10 s.
- An upload in parts has begun once one of its parts has been let in. If capacity falls, parts can wait for longer than their clients' timeout, which is 60 s in boto3 and the AWS CLI. Once one has timed out, a part that is sent again keeps its place, but a client that runs out of tries fails its upload. The eldest upload gets up to half of the turns, so that some always finish.
- `/readyz` fails for want of connections if a token that has none would get none, or the token with most would get no more.
- A change gives way to editors with the time that f crashes would not need. Nodes start over up to 20 s, and in a long change copy and read back at half the repair rate while their processors are two thirds busy (`change_gives_way`). Rebuilding is never slowed. With no time to spare, repair gets the same priority as editors (`change_behind`). Where dozens of nodes share each core, give them `--batch-calls`, which makes calls cheaper and delays them by up to 0.14 s.

When a gateway has too little:

| of | another token |
| --- | --- |
| capacity for transfers | gets one in if it has none waiting, and then takes turns. Once a round of turns takes about 12 s, further uploads in parts and transfers of over 16 MiB come in one at a time. One whose client leaves its turns unused for 10 s makes way for the next. |
| calls to the ledger, such as listings, and memory | is served first if it holds less. |
| memory that waits for a client's XML or signed chunk, or holds its unread answer | gets it after 5 s of standstill, from a token that holds more, or leaves too little for one request. That request gets 503, or its answer is cut short. An answer that is being read gives its memory back as it goes. |
| the 10,000 connections | takes one from the token with most: the longest idle, or else the one with the newest request, if that token has over 100. Any token's idle connection makes room too, but one with over half of the connections gets only its own. |
