# reading-back-gauge: a change waited for a slow disk, and no metric said so

**Found by** the simulator, in seed 12000127 of a2d5058f.

**How it showed.** A hard disk took a second for each request, and a change waited for it for 19.9 s, of a bound of 14.5. The bound takes disks that keep up. But from the sixth second `shardtide_reading_back` was 0, and the node seemed to have nothing to do.

**Cause.** The gauge covered the reading back of slivers, and not the check of what a restart would need, which a change also waits for.

**Fix.** It covers both. The judges go by it, and are unchanged.

**Test.** `checking_what_a_restart_needs_shows_as_reading_back`. The seed passes.

**Cost.** None.
