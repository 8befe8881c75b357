# E5d: an advance during an outage that was noticed late replaces healthy nodes (open)

**Seen.** In seed 11002094 of f5fe1444, where dead-after is 2 s. The network split for 1.8 s, and then the only coordinator crashed. When it was back it called three nodes dead, and heard them again 0.3 s later.
An operator's `epoch advance` fell between the two, and replaced them. Nothing was lost.

**Cause.** Probably a gap between [E5a](E5a.md) and [E5b](E5b.md). The outage was noticed only after the restart, so their silence seemed older than it, and they weren't taken to be cut off.
`Fleet::diagnose` takes the coordinators' deaf time off a silence only outside an outage. That is read from the log and the code, and not proved.

**Why it is open.** It was found too late to test a fix, and none was tried. Until then, don't advance while `status` warns that many nodes are in trouble.

**Test.** `an_outage_that_a_crashed_coordinator_notices_late_gets_no_healthy_node_replaced` replays that seed, and is expected to fail. Any change to the code may give the seed another history, without fixing this.

Seed 11004119 had no crash. The outage was declared over a second before the last node was back, and an `epoch advance --supersede` in that second replaced it. `nor_does_one_that_ends_before_the_last_node_is_back` replays that.
