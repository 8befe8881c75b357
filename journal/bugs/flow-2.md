# flow-2: a rack in a boot loop was never replaced

Broken promise. In 0.3.0. **Found by** an independent test.

**How it showed.** The wait was 16 s, and a rack was off for 11 s of every 12. No early change began. The scheduled one began while it was up, and left it all its slices.

**Cause.** Each heartbeat began the wait anew, and a crash loop takes restarts within three times `dead-after` of each other.

**Fix.** [Silences add up](../../crates/protocol/src/fleet/evidence/time_away.rs), and count towards the wait. Time in which the node is heard and lacks nothing takes as much off again. A node that returns from a second silence starts no change for its slices until it has made up for the first. [The decision](../limits-of-a-detour.md) has the options.

**Test.** `nodes_that_are_mostly_off_are_replaced_and_get_their_slices_back_only_when_they_stay_up`, `silences_do_not_add_up_if_they_are_brief_or_made_up_for_or_in_maintenance` and `one_long_silence_delays_no_return_and_does_not_undo_the_doubling`.

**Cost.** A rack that reboots twice in a row, outside maintenance, has only what is left of its wait the second time. If it is replaced then, it gets its slices back up to 15 minutes later.

**What is left.** A rack that is up for longer than it is off, and heals in that time, is not replaced.
