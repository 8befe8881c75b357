# plan-1b: in a change, a rack's maintenance was refused once one successor was ready

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix.

**How it showed.** As [plan-1](plan-1.md), when the rack's own newcomer had finished and the other had not: "150 shards would be away", at a margin of 100.

**Cause.** The rack counted both for what it had yet to hand over and for what it had received. A previous holder can't be counted on in the place of a successor that is ready, since nobody asks it any longer what it has.

**Fix, test and cost.** Those of plan-1.
