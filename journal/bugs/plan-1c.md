# plan-1c: in a change, failures in two racks can show too low a margin

**Found by** an independent test of [handoff-4](handoff-4.md)'s fix. It is what the fix of [plan-1](plan-1.md) left. **Open.**

**How it shows.** A leaver fails, and so does another leaver's successor, in another rack. Each committee has lost at most f shards, and all reads and uploads work.
But the margin is negative until the first leaver's successor has rebuilt its slices. So the alert fires, and `maintenance` is refused. It is never too high.

**Cause.** A successor that lacks what its failed leaver had counts against both committees (`sound`, in [margin.rs](../../crates/protocol/src/fleet/margin.rs)).

**Why it stays.** A live set doesn't say in which epoch a stripe was certified. So a node can't tell a stripe from before the switch from an upload that it missed just after,
and to count it for the old committee alone could overstate the margin. A fix needs that in the protocol. None was tried.

**Test.** `a_successor_that_lacks_only_older_stripes_counts_only_in_the_old_committee`, which is expected to fail.
