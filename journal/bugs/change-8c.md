# change-8c: a sound successor waited out one silent node after another

**Found by** the simulator's case `returning-holders`, in about one seed of a hundred: seed 0 of ed0174b4, and 12200039 a little after a2d5058f.

**How it showed.** A successor took 15 s over 274 bytes, and the change 16.6 s of 14.6. Six nodes had become uncallable one after another. That is beyond f as the guarantees count it, but the judge excuses only failures that overlap.

**Cause.** Each step of a pass waited 3 s for any node that had fallen silent since the last, and had no diagnosis yet. Two of its five waits were for answers to an inventory query that it didn't need.

**Fix.** Once at most f shards are out of reach, a pass that asks everyone waits only a second after the last answer, and what congestion explains. One that has stalled, or would call a stripe lost, still waits for all.

**Test.** `a_pass_waits_out_no_silence_of_a_node_that_it_can_do_without`. Over 30 seeds of that case, the repairs that took 6 s or more went from 45 to 22, and those that took 9 s from 2 to none.

**Cost.** A helper that is a second later than all others is left out of that pass.

**What is left.** A previous holder, or a helper that falls silent between its answer and the call for symbols, still costs 3 s. Five in a row would make such a change late. In this case that is beyond f, but it would still fail the seed.
