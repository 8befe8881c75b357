# D4: stalls of 7 to 17 s on real machines

**Breaks no promise.** That is a stall of at most 10 s, within f. The 5 s of [the benchmarks](../benchmarks-machines.md) is a bar of our own.

| stall | where | |
| --- | --- | --- |
| 7.9 s | disks held to less than uploads and repair asked of them | under 10 s |
| 7.3 s, and 13.5 s in another run | 2,000 nodes, at 1a81059 | [cured](../real-machines.md#lookups-queued-behind-healing) before 6b9345b: the same trial then had 1.3 s |
| 17.5 s | a power cut of every machine of the fleet | far beyond f, and no upload failed |
| 10.03 s | [drill seed 5](../drills.md), once, while a build took every core | requests took 2.5 s before any fault. That is a saturated machine, which is [C6](C6.md), and open |

## A stall of 17 s with `database is locked`

In the independent check's `power-cut`, on 792a0ca, thirteen requests took up to 17.1 s with no fault dealt, and all succeeded. The check counts that as a broken promise. The logs say that the machine's one disk had stalled:

- Another cluster on that disk, with a ledger and a lock of its own, found its ledger slow within the same tenth of a second.
- Seven nodes of ten, which don't use SQLite, refused a high-water mark with `the disk is slow`. That alone is far beyond f.
- Both coordinators were stuck until the same moment. In [sqlite-lock](sqlite-lock.md) one goes on committing, and here the one that didn't get `database is locked` got no answer in time.

So the lock passed the stall on to the second coordinator, and didn't cause it. Turns at the lock wouldn't have helped. No latency of the disk was measured, so this is an inference.
One coordinator logged nothing for 14 s, though a transaction times out after 5. Its log was on that disk too, and a line is written by the thread that logs it.
