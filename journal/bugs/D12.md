# D12: a node's live sets grow, and take time to load

**Breaks no promise.** In the third year of the worst archive that was [measured](../live-sets.md#limits), a node took 979 MB and 48 s. That misses our own aims, but is within the 2 GB that docs/sizing.md asks for.
A node that is loading serves reads and uploads, and the guarantees at 6b9345b promise that it counts against f meanwhile, "for minutes" after a restart of the whole fleet. The margin is then too low, never too high.

The growth has no end, since rows are kept for every extent ever numbered. docs/sizing.md now says so. Merging sparse rows would cure it.
