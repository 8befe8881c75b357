# handoff-1: a change that supersedes another is told far too short a bound, runs late with no failure, and gives up on sound nodes (open)

**Found by** an independent test of changes of fleet.

**It takes.** Plain use: `epoch advance --supersede`, in a fleet in which a leaver is larger than the nodes that take over from it. The early change that a fleet starts by itself supersedes too.

**Trigger.** The grid, n = 100 and f = 33, with one node of 2 TB and 29 of 100 GB. Retire the large one and advance. A second later retire a small one, and advance with `--supersede`. Nothing fails.

**Seen.** The second plan says "To copy 8.8 MB" and "Takes at most 44s", though the large node's 81 MB have all yet to move; the first plan said 4m 47s. The change is LATE at 44 s. At 87 s it gives up on 24 healthy nodes, and the margin falls from 33 to 6. Meanwhile `status` shows "8.8 MB to go", since it caps that at the plan's total.

**Cause.** crates/protocol/src/fleet/change.rs, `Fleet::forecast`. `before` counts only each slice's `holder`. After the first switch the leaver is only a previous holder, so it is in neither `before` nor `after`, though it still has to be read whole at the repair rate. And a slice whose holder doesn't change is skipped, even if it is still `Arriving` or `Lacking`.

**The same mistake.** `move_bytes`, `rebuild_bytes` and `leaving` in that function; `Fleet::disk_rate` in fleet/space.rs, which leaves out previous holders' disks; the derived repair rate, which goes by the same `fullest`, so that at full size a superseding change also lowers the rate; and any change that follows one which gave up on nodes.

**Why it is open.** No fix has been tried yet. Suggested, from reading: for every slice that is not healed, charge its bytes to the previous holders that it will be copied from, and to the plan's totals.

**Test.** `scripts/repros handoff-1` runs [its script](../../repros/handoff/superseding-change-is-late-with-no-failure.py), which is expected to show the bug.
