# The time that a change has left

The aim: at a third of a change, within 25% of the truth, also when a crash turns copying into rebuilding.

`scripts/time-left` (at b2838ed) measures it on a cluster of its own, with 400 MB of blobs and uploads going on. Each figure is one run, on
tmpfs, on a machine that was very busy with other work. Errors are at a third of the change.

## What was tried

**1. The most that any node is owed, over the repair rate.** But the node that fetches is often not the busy one. With 2 nodes
leaving and 6 joining it was −19%, and −38% when one of the two crashed.

**2. Charge the work to whoever pays.** A copy costs its keeper a read. A rebuild costs every helper of the volume a read of as much
as the furthest-behind rebuilder lacks. The busiest node's load over the rate is `left_at_full_rate_seconds`. Alone, it is blind to
nodes that can't reach the rate: see the table's last column.

**3. Scale that by the pace seen since the last crash or change of rate** (10758a9). This was −18 to −32% in five runs, and *worse*
without a crash. Nodes count what they owe in slivers, which I multiplied by the archive's average sliver; the uploads during the
change were small, so the average fell, and that passed for progress. With the average kept from the switch (6439bbc): −7 to +3%.

Then 100 nodes with two crashes gave **+509%**, as the busiest node's load stood still for 30 s of 45. I blamed a shortcut: nodes
reported only their sum and their worst slice. Reporting every slice (a0a6f1d) is simpler and stayed, but gave +538%. The real cause
is that a rebuild's batch grows with the number of helpers, so that on small nodes one batch is all that is owed, and nothing is
written until the end.

**4. Let the clock run on between batches** (8ff3c3a), and believe a pace only once 5% of the work has been seen done. That run became
−18%, but its twin without a crash was +31%: the wait for the first batches was taken for slowness. So the pace is now measured from
when the first 5% has arrived (938669a). I chose that by replaying the eight runs' samples; the table is from new runs.

The estimate also stops at the bound, if the slow holders are within f, since the change will finish without them then.

## As it is

| nodes | leave / join | | took | truth | shown | error | option 2 alone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 2 / 2 | | 51.6 s | 34.7 | 33.1 | **−4%** | −7% |
| 20 | 2 / 2 | 1 crashes at 3 s | 54.9 s | 36.4 | 34.6 | **−5%** | −8% |
| 20 | 2 / 2 | both crash at 3 s | 53.7 s | 35.6 | 33.1 | **−7%** | −6% |
| 20 | 2 / 2 | 1 crashes at 25 s | 53.2 s | 35.2 | 33.1 | **−6%** | −10% |
| 20 | 2 / 6 | 1 crashes at 3 s | 68.2 s | 45.6 | 39.6 | **−13%** | −26% |
| 20 | 2 / 2 | new nodes frozen 90% of the time | 80.1 s | 53.4 | 49.8 | **−7%** | −40% |
| 100 | 8 / 8 | | 40.2 s | 27.1 | 29.6 | **+9%** | +1% |
| 100 | 8 / 8 | 2 crash at 3 s | 49.0 s | 32.8 | 26.1 | **−20%** | +9% |

## On a large fleet, and where the rate is no limit

Once [the start was staggered](change-at-scale.md), 2,000 nodes gave −57% at a third: the busiest node had not begun, and the clock ran on. Three things changed.

- The estimate adds what is left of the stagger, and a heartbeat for the finish.
- The benefit of the doubt was 2 s at the full rate. That outweighs a second's work which takes 40, and is why such a change kept saying "about 1 s". It is now at most 5% of the work.
- On full processors the busiest node stood still for 90 s while the others worked. So the new holders' mean is watched too, and the longer time counts.

| at a third | error |
| --- | --- |
| seven of the simulator's storms on the grid, of 20 to 400 nodes | −3 to +24% |
| 2,000 real nodes with 30 crashes, in 16 s | +21%, and −3% by the rule that now holds during the stagger |
| the same on a far busier machine, in 21 s | **−40%** |
| a machine of 80 replaced on four cores, in 20, 24 and 32 s | **−33, −38 and −55%** |

In the misses a third came soon after the stagger, when little of the pace had been seen, and about when `--dead-after` revealed the crashes.

## Limits

- It can't foresee a crash, and takes `--dead-after` and a few batches to learn of one. At a sixth of those runs it was −31 to +2%.
- Where one batch is the whole rebuild it has nothing to go by but the rate. At two thirds of the last run it said 9 s for 16.
- Each coordinator watches for itself, so one that has just started assumes the full rate for a while.
- **The one run at 2,000 nodes missed the aim.** 160 left, and 2 of them crashed at 2 s. The change took 31 s, so a third came before
  the 10 s of `--dead-after` had revealed the crash, and it said 10.1 s for 20.5 (−51%). At half it was −4%, and at two thirds −5%.
- An earlier run at 2,000 nodes, with 30 crashes and option 3, starved the machine (a load over 400): the rebuilds
  hardly moved, and the change ended at its bound, after 120 s, while the estimate said 435 s for 84. That is why it now stops at the bound.
