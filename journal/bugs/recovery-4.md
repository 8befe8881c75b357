# recovery-4: a rebuild took a stripe's root from one node

**Seen.** After a ledger had gone back and leased a block twice, one rebuild in ten dropped a blob that was on n − f shards.

**Cause.** Nodes that had missed the certified stripe kept a refused upload's slivers under its number. The rebuild believed the first node that it asked, and counted
shards by number alone. Even if the right root won, those nodes counted as having the stripe, and never healed.

**Fix.** One copy is asked for the stripes, and every other for a checksum of them. Those whose checksums differ are asked in full, and the root on most shards wins.
Only its shards are counted. Once the rebuild has taken the ledger over, it has the nodes delete the other slivers, so they lack the stripe and repair it.
If the other root is on n − 2f shards too, it is first copied to a new number.

**Test.** `a_stripe_has_the_root_that_most_of_its_shards_have_and_the_others_lack_it`.

**Cost.** Each node now reads the entries of all its slivers, where one node did for each stripe, and answers a call for each slice and 2,048 stripes.
At 40 PB that is 900 million small calls: hours, by arithmetic. Protocol: `SumRoots` and `DropStrays`.

**An independent check** tried a tie, and a wrong root on more shards than the right one, which one lost disk allows if n ≤ 4f, and so do two histories with different committees.
The loser counted as a fragment, so with `--abandon-fragments`, which a fleet always needs, a readable certified stripe was deleted at once. Now it is decoded and stored under a new number before
anything is deleted, and manifests find it by its root: `two_stripes_that_can_be_read_under_one_number_are_both_kept`. For disks that come back later, see [recovery-4b](recovery-4b.md).

A second check, by reading, found that `--abandon-fragments` still gave that stripe up if its copy met a passing fault. Now that takes `--abandon-volumes`: `a_rival_that_can_not_be_copied_is_given_up_only_with_its_volume`.
