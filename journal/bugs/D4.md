# D4: stalls of 7 to 17 s on real machines

**Breaks no promise.** That is a stall of at most 10 s, within f. The 5 s of [the benchmarks](../../docs/benchmarks-machines.md) is a bar of our own.

| stall | where | |
| --- | --- | --- |
| 7.9 s | disks held to less than uploads and repair asked of them | under 10 s |
| 7.3 s, and 13.5 s in another run | 2,000 nodes, at 1a81059 | [cured](../real-machines.md#lookups-queued-behind-healing) before 6b9345b: the same trial then had 1.3 s |
| 17.5 s | a power cut of every machine of the fleet | far beyond f, and no upload failed |
| 10.03 s | [drill seed 5](../drills.md), once, while a build took every core | requests took 2.5 s before any fault. That is a saturated machine, which is [C6](C6.md), and open |
