# plan-2: a leaver that trickled was not gone round if another leaver's successor was dead

**Found by** an independent test of [handoff-2](handoff-2.md)'s fix.

**How it showed.** Two of ten nodes were replaced. One successor died, and the other's leaver froze on and off. The change took 159 s of 96.

**Cause.** A successor goes round only while at most f shards are moving, and the dead one's counted for ever.

**Fix.** Only those of readable holders count.

**Test.** `a_dead_successors_shards_keep_no_other_from_going_round_its_leaver`.

**Cost.** None.
