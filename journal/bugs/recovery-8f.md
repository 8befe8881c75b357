# recovery-8f: after a change had given up on a successor, reads couldn't use its predecessor

**Seen.** `a_dead_incoming_node_holds_nothing_up` failed once in CI, with a 503: "too few nodes can vouch that the ledger has not gone back". It is an old test, and [recovery-8c](recovery-8c.md)'s fix caused this.

**Cause.** A read by ID has its token checked by n − 2f shards of some set of nodes. Previous holders made such a set only while a change was running. After the finish a dead successor and 2f other shards were too many,
though the predecessor had kept the data. The test passed whenever its ten reads fell into the second for which a gateway trusts its last check, which was most times.

**Fix.** Previous holders count for as long as they are kept, unless that is only for a lost blob. Those may be gone for good, so a revocation no longer waits for them in later changes either.

**Tests.** That test and `a_frozen_incoming_node_holds_nothing_up` now read once more after that second. The first then failed without the fix, as did `a_predecessor_that_keeps_the_data_counts_in_the_check_of_a_reads_token`.
`no_revocation_waits_for_those_that_are_kept_only_for_a_lost_blob` has the other half.

**Cost.** While a predecessor is kept, a revocation takes a second round for that volume.
