# fourth-3b: after a rebuild, fast clocks can have every signed S3 write refused

**Found by** an independent test of the fix of [order-1](order-1.md). **Open.**

**How it showed.** One machine has a gateway and a coordinator, and its clock is five minutes fast. For that long after a rebuild, every signed write through it gets 503, while `/readyz` is 200.
So it does through every gateway if half of the nodes are fast. Nothing is lost, and it ends when the clocks are set right, or within an hour.

**Cause.** The fix of [tries-4](tries-4.md) refuses what was signed before the rebuild. Where that machine and the nodes disagree on the date, the later one counts.

**Narrowed.** Half of the nodes are now [outvoted](../date-vote.md), and so is that machine if there is a coordinator on another. `status` names the clocks.

**Why the rest stays.** A gateway sees the same dates in these two runs: its machine is five minutes fast, and a new request comes; or the nodes are five minutes slow, and a request comes that was held up for as long.
To go by the nodes would lose a master in the second, and to go by the machine [did so](tries-8.md) when that was slow. A refusal is the lesser harm.

**What was tried.** A write passed if it was signed after the rebuild both by most machines' clocks and by that of the machine that ran it. The script then passed. But a held-up write could pass too, if all those were slow, so it was undone.

**Tests.** `scripts/repros fourth-3b` and `a_new_write_passes_after_a_rebuild_on_a_fast_machine` are expected to show it.
