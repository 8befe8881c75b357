# C5: many nodes that rebuild on one machine swamp it

**Open.**

**How it shows.** With 167 of 2,000 nodes rebuilding on one machine, the change gave up at 215 s with a tenth rebuilt, and uploads stalled for 14.6 s: see [the trial](../real-machines.md#the-crowded-machine-again).
With 14 on a machine every bar was kept. With 400 nodes on two cores that editors had saturated, 32 successors were ready after 123 s, for a bound of 25.

**Cause.** Under Red Stuff each of them needs its own connection to some 1,800 helpers. The bound counts only bytes, and nothing limits a machine's packets.
The first burst of dials also queues ahead of the heartbeats, so that the successors count as dead. That is what [congestion.md](../congestion.md#left) left.

**What failed.** A slower start for the pace of dialling. In the simulator, with 6 of 60 nodes on one machine and a bound of 14.6 s:

| the pace's start and floor, a second | 100 packets a second for each node | 40 |
| --- | --- | --- |
| 256 and 8, as shipped | ready in 15.6 s; all 6 counted as failed | 75 s; 6 |
| 16 and 8 | 11.9 s; none | 83 s; 6 |
| 4 and 1 | 15.6 s; none | 56 s; none |

No setting keeps the bound on the narrower machine. And only answers raise the pace, so at 16 a second a frozen rack of 200 would hold every rebuild up for 12 s. It was not kept.

**On the grid** the survivors make the connections, and 80 real nodes on four cores [keep the bound](../sums-at-scale.md#a-whole-machine). The simulator's machine, of 30 packets a second for each node, still misses it with either code.
That is 435 packets for a node within the bound. Under Red Stuff 45 helpers take at least 8 each, and heartbeats and probes a quarter, so no pacing can do it. On the grid the calls for rosters time out, and are made again.

**On full processors** repair now gets [an equal share](../pacing-a-change.md) once it is behind. That does nothing for a narrow link.

**A fix to try.** Links that a machine's nodes share.

**Test.** `successors_on_a_crowded_machine_are_ready_within_the_bound`, or `scripts/simulate 1 --red-stuff --crowd rebuilders`.
