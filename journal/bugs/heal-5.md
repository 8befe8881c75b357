# heal-5: setting the repair rate that was in force kept a change from being due

**Found by** an independent test of the core.

**How it showed.** A timer set the same rate every 12 s while a successor kept freezing. A bound of 35 s grew to 152 s, and the change was never called late.

**Cause.** `Fleet::set_repair_rate` added the bound's fixed part to the time that was left, which had it already. It also cut that time off at 2^32 s, so at full size a pause by a very low rate lost most of the bound.

**Fix.** A rate that is no slower never lengthens the bound, and a slower one only scales what is left. A change that is late stays late. The cut-off is now far enough for a week's change at a byte a second.

**Test.** `setting_the_same_rate_again_leaves_the_bound_and_so_does_a_pause`.

**Cost.** None. Lowering the rate and raising it again still adds the fixed part once.
