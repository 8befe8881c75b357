# C5: many nodes that rebuild on one machine swamp it

**Open.**

**How it shows.** With 167 of 2,000 nodes rebuilding on one machine, the change gave up at 215 s with a tenth rebuilt, and uploads stalled for 14.6 s: see [the trial](../real-machines.md#the-crowded-machine-again).
It has not been run since. With 14 on a machine every bar was kept.

**Cause.** Under Red Stuff each of them needs its own connection to some 1,800 helpers. The bound counts only bytes, and nothing limits a machine's packets.

**A fix to try.** Links that a machine's nodes share.

**Test.** None. It takes thousands of processes and a saturated processor. The simulator charges nothing for computing, and gives each node a machine of its own.
