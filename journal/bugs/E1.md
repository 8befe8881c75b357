# E1: a previous holder forgets its rot when it restarts

**Open.**

**How it shows.** A leaver finds rot in a copy that it keeps for its successor, and counts against f. After a restart it no longer does, and the margin is too high by its shards until the successor has healed.

**Cause.** The store drops the sliver for good, but keeps the list of damaged slices only in memory. A node compares only the slices that it holds with the live sets, and not those that it keeps.

**A fix to try.** Have the store write that list down, until each slice is released. Or compare kept slices with the stripes that were certified in the node's tenure, which would need a test with whole nodes.

**Test.** `a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart`. It restarts only the store.
