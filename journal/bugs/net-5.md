# net-5: a successor whose link dropped large packets made a change take twice its bound

**Found by** an independent test of the network.

**How it showed.** It stored nothing and showed no fault. The change took 41 s of 20.

**Cause.** Its reach was judged by inventory queries and probes, which are small.

**Fix.** A node has failed in the change if a pass has stored nothing, and well holders of over f shards have left its calls for symbols or sums unanswered. Within f that is its own fault, so it is given up on at the bound. One that loses only some packets is slow, and is treated as a slow disk is.

**Test.** `a_successor_whose_link_drops_large_packets_makes_no_change_late`.

**Cost.** None.

**What remained** was [net-5b](net-5b.md).
