# turn-share: a test took a turn's share of a small archive for an exact eighth

**Found by** CI, on the unchanged 0.2.0.

**Seen.** `the_archive_reads_an_eighth_in_each_change_and_dates_a_blob_after_eight` failed 3 runs of 24. A change read up to 15.8%, where it allowed 15.

**Cause.** The test's archive has one lease, so 1,000 slices each draw a turn by the cluster's random ID. A share is then 12.5% with a deviation of 1.05 points, and one of eight passes 15% in about a tenth of all clusters.

**Fix.** The test was wrong, and the deal stays. An even deal, by a keyed permutation of the shards, would keep the stated chance of missing rot, but:

- It moves each sliver to another turn. In an upgraded cluster some would wait 15 changes, where once in 8 is promised. Avoiding that takes both deals for good, or one change that reads all 40 PB.
- It evens out a stripe, and not a disk, which is what the bound is about. No deal can do that with one lease, since a slice keeps its turn when it moves.
- A real disk has 32,000 leases of slices, and its share is within a point of an eighth already. A small one's excess fits the bound, which allows 1.5 T beside the turn for a node that is read less than once.

**Test.** The same one, which now works out what the cluster's ID deals to each turn. It allows half a point more than that, where it allowed 2.5 points more than the mean. `a_turn_of_an_archive_is_an_eighth_of_each_disk` shows that the deal is even at the real size.

**Cost.** None.
