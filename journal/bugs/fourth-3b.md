# fourth-3b: after a rebuild, one fast machine can refuse every signed S3 write

**Found by** an independent test of the fix of [order-1](order-1.md). **Open.**

**How it shows.** One machine has a gateway and a coordinator, and its clock is five minutes fast. For that long after a rebuild, every signed write through it gets 503, while `/readyz` is 200. Nothing is lost.

**Cause.** The fix of [tries-4](tries-4.md) refuses what was signed before the rebuild, by the middle one of three clocks, and that machine has two of them.

**To try.** Go by the nodes' date where it differs from both. No fix has been tried.

**Test.** `scripts/repros fourth-3b`, which is expected to show it.
