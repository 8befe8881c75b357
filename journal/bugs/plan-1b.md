# plan-1b: in a change, a rack's maintenance is refused once one successor is ready (open)

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix.

**Trigger.** As [plan-1](plan-1.md), when the rack's own newcomer has finished and the other has not.

**Seen.** "150 shards would be away", at a margin of 100. It errs on the safe side.

**Cause.** A slice that is complete relies on its holder alone, though its previous holder keeps the older stripes until the change has finished.

**Why it is open.** No fix has been tried yet. See plan-1.

**Test.** `scripts/repros plan-1b` runs [its script](../../repros/plan/a-racks-maintenance-is-refused-once-one-successor-is-ready.py), which is expected to show the bug.
