# recovery-4: a rebuild took a stripe's root from one node

**Seen.** After a ledger had gone back and leased a block twice, one rebuild in ten dropped a blob that was on n − f shards.

**Cause.** Nodes that had missed the certified stripe kept a refused upload's slivers under its number. The rebuild believed the first node that it asked, and counted
shards by number alone. Even if the right root won, those nodes counted as having the stripe, and never healed.

**Fix.** One copy is asked for the stripes, and every other for a checksum of them. Those whose checksums differ are asked in full, and the root on most shards wins.
Only its shards are counted. Once the rebuild has taken the ledger over, it has the nodes delete the other slivers, so they lack the stripe and repair it.
If the other root is on n − 2f shards too, it counts as a fragment, and takes `--abandon-fragments`.

**Test.** `a_stripe_has_the_root_that_most_of_its_shards_have_and_the_others_lack_it`.

**Cost.** Each node now reads the entries of all its slivers, where one node did for each stripe, and answers a call for each slice and 2,048 stripes.
At 40 PB that is 900 million small calls: hours, by arithmetic. Protocol: `SumRoots` and `DropStrays`.
