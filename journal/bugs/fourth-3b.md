# fourth-3b: after a rebuild, fast clocks can have every signed S3 write refused

**Found by** an independent test of the fix of [order-1](order-1.md). **Fixed in part.**

**How it showed.** One machine has a gateway and a coordinator, and its clock is five minutes fast. For that long after a rebuild, every signed write through it gets 503, while `/readyz` is 200.
So it does through every gateway if half of the nodes are fast. Nothing is lost, and it ends when the clocks are set right, or within an hour.

**Cause.** The fix of [tries-4](tries-4.md) refuses what was signed before the rebuild. Where that machine and the nodes disagree on the date, the later one counts.

**Fix.** Half of the nodes are now [outvoted](../date-vote.md), and so is that machine if there is a coordinator on another. Otherwise the date is in doubt, and the machine that ran the rebuild has a say:
a write passes if it was signed after the rebuild both by that machine's clock and by most others'.

**Left.** The fast machine has the gateway and every coordinator, and ran the rebuild too. Or most nodes are fast. In the first case a gateway sees the same as when the nodes are five minutes slow, and a request was held up for as long.
In the second it sees the same as in [tries-8](tries-8.md). To pass either write would lose a master in its twin, so no fix is possible from the clocks. `status` names them.

**Test.** `a_copy_that_comes_after_a_rebuild_is_refused`, and `scripts/repros fourth-3b`. For what is left, `a_new_write_passes_after_a_rebuild_on_a_fast_machine`, which is expected to fail.

**Cost.** A rebuild leaves one more note, which is read only for a write that would be refused. A held-up write can now pass if most nodes and the rebuild's machine are all slow.
