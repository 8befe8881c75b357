# last-slice: a sound successor's last slice stalls, and the change is late

**Fixed.** A late change, with no loss. **Found by** `ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing` on 5d56dde3, with `SHARDTIDE_TEST_SEED=53035364`.

**How it showed.** Six nodes of 40 had fallen sick in the 4 s before a switch, each in its own way. A sound successor had all its slices but one after 5.7 s. That one was still unready at the bound, 15.1 s.
The run's changes with newly sick nodes mostly took 7 to 15.6 s.

**Cause.** That run left no logs, and real ones on a busy machine were all noise. The same faults in the simulator (`--storm newly-sick`), with each pass logged, showed three causes. Any of them may have been that run's.

1. **A decode's answer outlived it.** A stripe stays in hand until its last delivery has ended, which is 6 s for a holder that isn't healing, and 10 s for one that hangs. Meanwhile every caller got the old answer at once.
   A holder that the decode had left out was told "a stripe needs no decode now", or "the decoder could not call back", in pass after pass. That is one slice with one sliver missing, as in the report.
2. **Each node met the silent one by itself.** A holder presumed that it was well. So a decoder waited 3 s for it, then the next pass's survivors, then the next decoder.
3. **Leavers were spared for 2 s after any progress,** even from reads that take them a millisecond.

Our guess had been the [ticks](../../crates/node/src/heal/in_step.rs), which one slow helper lengthens for all. They didn't show.

**Fix.**

1. A finished decode stands only for the holders that have its slivers or are about to. Any other caller gets a new one.
2. In a change, a holder with under 256 peers asks them all first, and goes on after a silence of 1 s if that leaves it within f. Its plans and its decoders then do without the silent. In a larger fleet the usual query has the same
   short wait, and new suspects are asked in up to three rounds before everyone is. A decoder that was silent is named to the next.
3. Leavers are not spared what takes them under 0.2 s.

Seconds until the sound nodes were ready, of a bound of 13.5, in 14 seeds of two changes:

| | the first change | the second |
| --- | --- | --- |
| before | 4.5 to 7.2 | 1.0 to 7.2 |
| with the second and third fixes | 3.1 to 4.3 | 1.1 to 4.1 |
| with all three, in seeds 5 to 13 | 3.1 to 4.3 | 1.3 to 4.2 |

The first cause showed in two seeds before, and by chance in none after the other fixes, so only its own test shows its gain.

**Tests.** `a_holder_that_a_decode_has_left_out_does_not_wait_for_its_last_delivery`, and `nodes_that_fall_sick_just_before_a_switch_are_waited_for_only_once`.
