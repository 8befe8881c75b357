# upgrading-11: after a rebuild with one stale node, deleted space didn't come back for a week

**Found by** an independent test of upgrading.

**Seen.** One node had missed some deletions, so a rebuild found fragments all over. With no blob left, a fifth of the space was still taken, where the fragments were a hundredth.

**Cause.** The fragments are spared by up to 16 ranges of extents a volume, and a node deleted nothing in those.

**Fix.** A stripe that is live, or that the node has seen leave the live set, is no fragment, and goes as any other does.

**Test.** `a_stripe_that_is_deleted_beside_a_fragment_is_not_spared_with_it`.

**Cost.** A node remembers those stripes while the ranges last.

**Left.** It does so only in memory. What is deleted before a node's restart, and not yet collected, waits for `--abandon-after` there.
