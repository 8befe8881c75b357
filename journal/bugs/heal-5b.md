# heal-5b: raising the repair rate and lowering it again multiplied a change's bound

**Found by** reading, after [heal-5](heal-5.md).

**How it showed.** A change with 100 s left had over five hours, once its rate had been raised a thousandfold and set back. So it was never called late, and waited that long for a failed holder.

**Cause.** Lowering the rate stretched all the time that was left, also the fixed part, which raising it had put back.

**Fix.** A change remembers the most bytes that it still has time for, and a rate stretches only their time.

**Test.** `setting_the_same_rate_again_leaves_the_bound_and_so_does_a_pause`.

**Cost.** A change's record gains a field.
