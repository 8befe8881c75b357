# plan-3: just after a change, `retire` took a half-empty fleet for full

**Found by** an independent test of [handoff-3](handoff-3.md)'s fix, which caused it. It was never released.

**How it showed.** A fleet was doubled to 36% full. For 2 or 3 s after the change `retire` said that it would be 84% full, and refused.

**Cause.** A plan's fill is scaled to the disks' last figures, which still had the copies that were just released.

**Fix.** It is scaled by a tenth at most.

**Test.** `copies_that_have_just_been_released_are_not_planned_for`.

**Cost.** For those seconds a plan's fill may still be a tenth too high. What the stores take beside their slivers is allowed for apart from that ([small-retire](small-retire.md)).
