# A node's health

**The problem.** 0.1 knew two things of a node: whether it had sent a heartbeat, and whether it said that its disk was stuck. Each of these was
reproduced on b2838ed, most with `status` green.

| fault | what 0.1 did | why |
| --- | --- | --- |
| it can call out, but can't be called | gave it shards, and released their old copies | healing and reporting need only outgoing calls |
| a crash loop | never called it dead | each join counted as a heartbeat |
| a disk that takes no writes | replaced it, and gave it shards again a change later | with no more writes to fail, the flag expired |
| a disk that refuses reads; missed uploads; an old disk in mid-handoff | showed the full margin | nothing reported them |
| maintenance | gave it more shards while it was down | the planner knew only who stays and who goes |
| a partition that heals | replaced the last nodes to come back | an overdue change started once all but 2f shards were back |
| a change that moved nothing | finished on time, with no warning | it gave up on slow holders *before* its bound, and a week's churn is within f |

Now one pure function turns the evidence into at most one fault for each node, and everything else asks that. Before it was built, an independent review
attacked the plan with arithmetic for 4,000 nodes. The figures in the next section are that arithmetic, not measurements.

## Choices

**Probe the disk from outside, or believe the node?** The plan was a probe that writes and reads. From three coordinators each second, that is 18% of every
spindle, and a probe with a deadline fails on a busy disk, which starts a change, which makes disks busier. Members don't lie, and a node sees all its real
I/O. So it is believed about its disk, and makes its own spot checks: a sliver drawn at random, and a synced write if there has been none. Slowness is
never a fault. A probe shows only that the node can be called, and costs what a heartbeat does.

**Complaints that trigger probes, or just probes?** Once a probe is that cheap, each coordinator can call back the nodes that call it, every third of
dead-after. That finds a fault as soon as a complaint would, so there are no complaints. The others join in only for a node that has failed one.

**A node that coordinators can call and gateways can't** would have kept the worst bug: a new subnet, 80 shards a week, and no uploads in the second week.
So gateways report whom they can't call. If none can, the node counts against f, gains nothing and frees no predecessor. It is not replaced, since with
one gateway that can't be told from the gateway's own bad link.

**A leaky bucket, or streaks?** The review proposed one counter for each node, which fills during any fault and drains at a quarter of that rate. It catches
intermittent faults with one rule. But late heartbeats would fill it on a saturated machine, and a node back from an hour's outage would stay replaceable for
four times dead-after. We kept plain streaks, which an operator can read off a table. Only restarts and disk errors need a memory: a restart counts for three
times dead-after, and a disk that has failed on and off for dead-after counts as failing in between.

**Missed uploads as `unready`?** That flag exists, and would have been one line. But at 260,000 slivers a second and one miss in 10,000, about 100 slices
always lack something. Uploads would be back in what a change waits for, and the fleet's 750 KB would be rewritten, and sent to every gateway, in every round.
So a node reports replication lag, for each volume. That stays in the census, and only the margin looks at it.

**An old disk in mid-handoff.** Counting every restart as a loss is simple, but a rolling upgrade would then take 80 shards off the margin for days. A join
now counts as one only if the disk lacks a tick that the node has reported, of which an empty disk is the extreme case. At full size a node notes a tick
every 100 s, so a fresher copy passes. That is caught by the successor, which reports lag for whatever its keepers turn out to lack.

**A partition.** 0.1 looked only at nodes that already counted as dead, which misses both ends of one: the first nodes reach dead-after a heartbeat before
the rest, and after a short one fewer than 2f ever do. An outage now begins when the holders of over 2f shards have been quiet for half of dead-after.
The gate is in the planner too, so an operator's change can't evict the stragglers either.

**Slow successors.** The review wanted to give up at the bound, and to replace whoever is still slow at twice that. But if the repair rate is simply more
than the disks can do, all of a week's newcomers are slow, within f, and would be replaced every week for ever. So only *no* progress is a fault, and only while
the fleet is within f. A disk that is merely slow makes each change late until it has caught up, and `status` names it.

**Superseding.** With no room to replace its failed nodes, a fleet would have started an early change every two dead-afters, and never released anything.
An early change now starts only if its plan takes their shards away.

**A lost stripe.** The simple way is for holders to call themselves ready without it. That turns a partition into a loss: 600 nodes are cut off and replaced,
some stripes look lost, the change finishes, and the 600 return to find that they may delete the only copies. So a holder names the keepers that it has asked,
and only those are released. The margin stays negative, which is true.

**Nodes that may not gain.** Correcting a finished plan would have repeated the planner's rules for nodes and domains. Instead such a node's upper bound is what it
holds, and if that leaves no plan, the others' bounds are raised to what they would be without it.

## Wrong guesses

An independent review of the first build (06d1b1d) showed each of these with a failing test.

- *A keeper that says it lacks a lost stripe can go.* Not if its disk is only unmounted: eight such nodes were released, and the blobs stayed lost when the disks
  came back. A node that has ever lost a disk now stays until the blob is deleted or uploaded again.
- *A node knows how long it has been stalled.* After the coordinators had been away for 175 s, a healthy successor said so, and the change gave up on it at 180 s
  of a 486 s bound. The node now says only whether it is stalled. The coordinators count the time, while it is in touch and the fleet is within f.
- *Rewriting the identity file shows that a disk takes writes.* It needs no new block. A disk that failed only the log's writes passed, and was given shards
  again, which was the very bug. The check now appends to the log, and cuts that off again.
- *An excused stall is no fault.* It also erased any fault that ranked below it, and the margin was 4 where it should have been −2.
- *Old restarts can be forgotten at a heartbeat.* A silent node sends none, so three restarts, an hour's rest and a clean start made a crash loop.

And a black-box check found that *a stall ends with the work*. A node that couldn't call its peers was replaced, had nothing left to repair, seemed well, and was given
shards in the very next change. Now an idle node stays stalled, as does one that has just started, until most of five peers have answered it.

The same check found a loss that 0.1 had too. Six of ten disks gave I/O errors for 5 s during an `fsck`, as when an enclosure is reset, and came back intact.
Each error had been taken for a bad sector, and 32 of 33 blobs were gone for good. An error now counts as damage only if it comes again after the disk has given
back its identity file. Never forgetting on an error would be simpler, but then a bad sector would never be repaired.

Such a disk then went on offering all that its index listed. Its successor paid the repair rate for copies that never came, and took 30.6 s where replacing a
dead node took 7.7, which could pass the bound. A node whose reads fail now refuses its peers' repair RPCs. Editors' reads still try it.

A judged test on a starved machine showed a node unready just after its predecessor had been released. Reports had no order, so one that a slow coordinator had held could
undo a later one, in either direction. That is from reading, and the history fits it. Each report now has a version, which rises only when its contents change.

At first every disk error counted for half of dead-after. The simulator showed what that adds up to: a disk that failed for 1.43 s, with dead-after at 3 s, was shown
as failing for 3.1 s, and replaced. A short fault now ends with the first success.

## Not built

A budget for rot. A dead head loses 5% of a disk, the spot check gives a disk three tries, and so such a disk is healed again and again and never replaced.

## Measured

| | |
| --- | --- |
| the outside workloads with gray failures and with false alarms, and six earlier ones (eeca871, once each, on an idle machine) | no violation or warning |
| 2,000 nodes: the coordinators' CPU, b2838ed and 2e64036, timed alternately | 32 and 35 s before, 42 and 43 s after. A third pair, on a disturbed machine, had 45 and 55 |
| the same runs: upload p99 in the change, on 130 to 230 uploads each | 250, 310 and 1,829 ms before; 283, 343 and 771 ms after. The last of each was disturbed |
| an independent black-box check of 41 promises (eeca871: 32,390 requests, 369 faults, 136 changes) | all held but one, whose check predated the rule for nodes that have lost a disk. A second reviewer replaced it, and that passed |

The probes and the larger liveness record are the likely cost in CPU. It was not profiled.

## The margin in release 0.2

- **Is the data safe?** It is promised while the *margin* is 0 or more. The margin is f, less the shards that have failed in the
  worst *volume*, which is a set of stripes that are placed alike, and during a change in the worse of the two committees. A successor that has only older stripes to rebuild counts in the old one, and for its first seconds in both. (A *slice* is one shard of one volume, and is what moves.) A
  stripe that every shard holds survives 2f, so a negative margin is an emergency, but not yet a loss. `status` has a `Lost` line once it is.

Its shards are rebuilt on the others. Every node that shares a volume with it reads all that it holds of that volume, so thirty
dead nodes cost about as much reading as one. Until a successor joins, the others hold more each, so fewer of them can fail. A fleet starts
such a change by itself once failed nodes have held over half of f for three times `--dead-after`, even if another is running.

A change replaces a node that has been silent for `--dead-after`, if the others have room and it is not in maintenance or one of [over 2f](../docs/operating.md#a-dead-rack). So if machines reboot without `shardtide maintenance`, [set](../docs/operating.md#settings)
a `dead-after` that is longer than a reboot. The price is that `status` takes as long to show a death.
