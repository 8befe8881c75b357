# half-cut-off: on the grid a successor that could reach half of its peers made a change late

**Found by** an independent check of the promises, and again when it was repeated.

**How it showed.** Of ten nodes two left. One successor could call neither of them, nor three that stayed. The change took 19.5 s, of a bound of 16.4, and then finished without it.

**Cause.** A change stops waiting at its bound for a successor that says it can't call enough of its peers. On the grid a successor asks few nodes at a time, and each silence takes 3 s: the previous holders', the other movers',
the survivors', and all of those again. Unanswered calls for sums counted only while no sum at all had arrived, so it said so only after it had asked everyone, at 19 s.

**Fix.** Whenever a call for sums gets no answer, the successor counts all the shards that it knows to be out of its reach. If they are over f it says so, whatever the others have given.

**Test.** `a_successor_that_gets_some_sums_has_failed_once_over_f_shards_are_out_of_its_reach`. The same case in the simulator kept its bound without the fix, in 24 seeds.

**Cost.** Beyond f, sound successors may be given up on at the bound and not at twice that. A change still finishes only with at most f shards unready.

**What remained.** If no one pass met enough silent nodes, the change was [late as before](zeroes-2.md).
