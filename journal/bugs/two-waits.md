# two-waits: under Red Stuff, a repair waits twice for lost checksums

**Found by** `simulator 5 --rot`, with a patch for hard disks that changed what the seed draws. A change took 12.8 s, against a bound of 11.9. [The trace](../hard-disk-week.md#why-seed-5-was-late) shows that the patch is not the cause.

**Cause.** A node asks for [a lost column's checksums](change-23.md) only after 4 s without progress, which the pauses between passes make nearly 6. The slivers that it then writes are progress. If others need a later pass, it waits as long again, and the bound's fixed part has time for one wait.

**Open.** In [the patch](../patches/hard-disk-week.patch), a volume's repair that has once had checksums from a survivor asks at once from then on. No seed from 0 to 149 fails without the rest of the patch, so there is no test here.
