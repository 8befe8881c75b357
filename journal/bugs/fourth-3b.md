# fourth-3b: after a rebuild, fast clocks can have every signed S3 write refused

**Found by** an independent test of the fix of [order-1](order-1.md). **Open.**

**How it shows.** One machine has a gateway and a coordinator, and its clock is five minutes fast. For that long after a rebuild, every signed write through it gets 503, while `/readyz` is 200.
So it does through every gateway if half of the nodes are fast. Nothing is lost, and it ends when the clocks are set right, or within an hour.

**Cause.** The fix of [tries-4](tries-4.md) refuses what was signed before the rebuild. Where that machine and the nodes disagree on the date, the later one counts.

**Why it stays.** A gateway sees the same three dates in these two runs: its machine is five minutes fast, and a new request comes; or the nodes are five minutes slow, and a request comes that was held up for as long.
To go by the nodes would lose a master in the second, and to go by the machine [did so](tries-8.md) when that was slow. A refusal is the lesser harm.

**Test.** `scripts/repros fourth-3b`, which is expected to show it.
