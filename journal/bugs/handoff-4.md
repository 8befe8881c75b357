# handoff-4: in a like-for-like change, one rack of ten counts for more than f, and nothing warns of it (open)

**Found by** an independent test of changes of fleet.

**It takes.** Plain use for the refusal of `maintenance`, and one ordinary fault for the negative margin.

**Trigger.** Ten equal racks of two nodes, default n and f. Replace one node of rack-0 and one of rack-1, each by a new node in the same rack. While the change runs, put rack-0 in maintenance, and switch it off. The racks first joined in reverse order, which decides who succeeds whom.

**Seen.** `status` has no warning. `maintenance --rack rack-0` is refused: "150 shards would be away". With the rack off the margin is -50, and `status` says "More than 100 shards of a volume have failed", which docs/operating.md calls an emergency in which the data is no longer promised. Reads and uploads all work. At full size a change runs for days of each week.

**Cause.** crates/protocol/src/planner/handover.rs, `Greedy::best_receiver`, pairs leavers with newcomers with no regard to their domains; table.rs puts all leavers in one domain of their own. So rack-0's leaver feeds rack-1's newcomer, and the other way round. `Assignment::relies_on` (fleet/mod.rs) then counts both ends of each handoff in one sum. `fullest_domain` (crates/coordinator/src/warnings.rs) counts only holders, and so doesn't warn.

**The same mistake.** The margin is also negative when leavers with f shards and other slices' newcomers with f shards fail, which the guarantees call within f.

**Why it is open.** No fix has been tried yet. Suggested, from reading: give the margin as the worse of the two committees' own. Or prefer a successor in the leaver's domain, and have the warning count what the margin counts.

**Test.** `scripts/repros handoff-4` runs [its script](../../repros/handoff/one-rack-takes-the-margin-below-zero-in-a-change.py), which is expected to show the bug.
