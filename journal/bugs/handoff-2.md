# handoff-2: a leaver that froze on and off made the change late

**Found by** an independent test of changes of fleet.

**How it showed.** It ran for 0.3 s in every 3.3. The change took 146 s of 94, and `status` named only its successor. Frozen for good, it would have been gone round in 28 s.

**Cause.** Any sliver that arrived counted as progress, so a source that trickles was never given up.

**Fix.** Copying gets [half of the change's time](../../crates/node/src/heal/detour.rs), which is more than a sound source needs at the repair rate. If at most f shards of the volume are still moving then, the successor rebuilds the rest. It goes back to copying if that was faster, since the trouble may be its own or the network's. A late change's warning names the previous holders too.

**Test.** `a_leaver_that_freezes_on_and_off_is_gone_round`, `copying_gets_half_of_the_time_that_is_left_and_gets_it_again_if_it_was_faster`.

**Cost.** A change that is slow for another reason tries a rebuild a few times, for one pass or 5 s each. The bound is unchanged.

That was not enough for a leaver that barely runs: [handoff-2b](handoff-2b.md).
