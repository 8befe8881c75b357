# D12: a node's live sets grow, and take time to load

**Breaks no promise.** In the third year of the worst archive that was [measured](../live-sets.md#limits), a node took 979 MB and 48 s. That misses our own aims, but is within the 2 GB that docs/sizing.md asks for.
A node that is loading serves reads and uploads, and the guarantees at 6b9345b promise that it counts against f meanwhile, "for minutes" after a restart of the whole fleet. The margin is then too low, never too high.

The growth has no end, since rows are kept for every extent ever numbered. docs/sizing.md now says so. Merging sparse rows would cure it.

Leaving emptied leases out of a first load was weighed. But a cursor doesn't say whether its node had such a lease before it was emptied, and one that had would keep its slivers for ever. Nor would it shrink the sparse rows that are still live.

**Test.** `a_node_that_starts_loads_no_row_for_each_lease_that_has_been_emptied`, which is expected to fail.
