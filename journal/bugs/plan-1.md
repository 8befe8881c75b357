# plan-1: in a change, one rack's outage still showed a negative margin, after some seconds

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix.

**How it showed.** Two of ten like racks each had a node replaced, and one rack was switched off. The margin was 0 at first, and -50 from about 12 s on, while all reads and uploads worked.

**Cause.** Each leaver fed the other rack's newcomer, so the rack had a part in 1.5 f shards. The successor whose leaver was off was behind, and counted beside the rack's own nodes.

**Fix.** The [planner](../../crates/protocol/src/planner/numbering.rs) gives what a node hands over to its own domain, if that takes any of the volume. So a domain has a part in no more shards during a change than before or after it.

**Test.** `in_a_change_a_racks_outage_counts_for_no_more_than_its_share`.

**Cost.** No more slices move, but a leaver may have more successors.

**Why the margin's rule stayed.** A successor that was behind still counted in both committees. It couldn't tell a stripe from before the switch from an upload that it missed just after, so anything else could overstate the margin.
So if a leaver and another's successor fail in different domains, or a change has been superseded, the margin can be lower than any stripe's, and is never higher. That was [plan-1c](plan-1c.md).
