# plan-1: in a change, one rack's outage still shows a negative margin, after some seconds (open)

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix.

**Trigger.** That of handoff-4: two of ten like racks each have a node replaced, the leavers feed each other's racks, and one rack is switched off.

**Seen.** The margin is 0 at first, and -50 from about 12 s on, though each committee has lost only f. All reads and uploads work. It errs on the safe side.

**Cause.** The successor whose leaver is off reports that it is behind. That doesn't say whether it lacks stripes from before the switch or later ones, so `Fleet::sound` (fleet/margin.rs) counts it in both committees. So it does a slice that is `Lacking`.

**Why it is open.** To count it only in the old committee would hide missed uploads, and so overstate the margin. A node has to report the two apart. Or the planner could prefer a successor in the leaver's own domain, which would mend this case and [plan-1b](plan-1b.md).

**Test.** `scripts/repros plan-1` runs [its script](../../repros/plan/one-rack-still-takes-the-margin-below-zero-in-a-change.py), which is expected to show the bug.
