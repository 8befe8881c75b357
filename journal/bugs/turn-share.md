# turn-share: a test took a turn's share of a small archive for an exact eighth

**Found by** CI, on the unchanged 0.2.0.

**Seen.** `the_archive_reads_an_eighth_in_each_change_and_dates_a_blob_after_eight` failed 3 runs of 24. A change read up to 15.8%, where it allowed 15.

**Cause.** The test's archive has one lease, so 1,000 slices each draw a turn by the cluster's random ID. A share is then 12.5% with a deviation of 1.05 points, and one of eight passes 15% in about a tenth of all clusters.

**Fix.** The test was wrong, and the deal stays. An even deal, by a keyed permutation of the shards, would keep the stated chance of missing rot, but:

- It moves each sliver to another turn. In an upgraded cluster some would wait 15 changes, where once in 8 is promised. Avoiding that takes both deals for good, or one change that reads all 40 PB.
- It evens out a stripe, and not a disk, which is what the bound is about. No deal can do that with one lease, since a slice keeps its turn when it moves.
- A real disk has over 20,000 leases of slices, and its share is within a point of an eighth already. A small one's excess fits the bound, which allows 1.5 T beside the turn for a node that is read less than once.

**Test.** The same one, which now works out what the cluster's ID deals to each turn. It allows half a point more than that, where it allowed 2.5 points more than the mean. `a_turn_of_an_archive_is_an_eighth_of_each_disk` shows that the deal is even at the real size.

**Cost.** None.

## An independent review

**The old test was wrong, and the new one is accepted.** The review read the Rust tests, and ran the same workload on the real program.

- **The test was wrong.** In three clusters, each of 24 changes read what a separate calculation of the hash dealt to it, or up to 0.22 points more. Of 20,000 simulated deals, 6.8% had a turn over 15%, and 10.7% one over 14.8%. The nodes did as designed, and no promise names 15%.
- **Keeping the deal is sound.** The first reason is enough: a sliver that moves from the first turn to the last waits 15 changes. The third holds only on average, since the bound counts an exact eighth, and a small node's excess comes out of its time for healing. Also, 40 PB in full leases gives a disk about 21,000 leases of slices, and not 32,000. A point is then still over four deviations.
- **It is stricter about the nodes, and says nothing about the deal.** It takes the expected share from `Turn::covers`, so it would accept an uneven hash, which the old limit caught. The new unit test covers that for a disk, and `the_hash_is_pinned_and_has_the_shard_and_the_lease` for a stripe. The three together are as strict, so all must stay.

In each cluster, the fifth and sixth changes together read 0.25 to 0.35 points more than their deal. That fits the half point, but its source was not traced. Look there first if the test fails again.
