# keeper-3: a rebuild deleted at once what it gave up, under a number that two rebuilds had leased

**Found by** an independent test of the operator's tools.

**Seen.** One rebuild had one half of the fleet, and another the other half, with uploads after each. A third, with most nodes, gave the first's blobs up, and said that it kept what was left of them for a week. When every disk was back a minute later, most of them were lost.

**Cause.** Beyond f the first unused block followed from the epoch alone, so both halves leased the same numbers. And slivers that lost the vote for a number were deleted, whenever they were too few to read.

**Fix.** That block also depends on which nodes are listed. And a rebuild that gives up a volume, may lack a blob or follows one that may, copies the winner to a new number. All that has the old one is spared like any fragment.

**Tests.** `a_rebuild_that_may_lack_a_blob_deletes_no_stray`, `two_rebuilds_with_different_nodes_lease_different_numbers`, and `scripts/repros keeper-3`.

**Cost.** One copy of each such stripe. If that can't be put on n − f shards the rebuild refuses (`so_is_a_stray_if_the_stripe_that_has_its_number_can_not_be_copied`).
Only with `--abandon-volumes` for that volume does it then delete the strays, and name them: the nodes would replace them as they heal the stripe that keeps the number.
