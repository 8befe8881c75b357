# recovery-8f: after a change had given up on a successor, reads couldn't use its predecessor

**Seen.** `a_dead_incoming_node_holds_nothing_up` failed once in CI, with a 503: "too few nodes can vouch that the ledger has not gone back". It is an old test, and [recovery-8c](recovery-8c.md)'s fix caused this.

**Cause.** A read by ID has its token checked by n − 2f shards of some set of nodes. Previous holders made such a set only while a change was running. After the finish a dead successor and 2f other shards were too many,
though the predecessor had kept the data. The test passed whenever its ten reads fell into the second for which a gateway trusts its last check, which was most times.

**Fix.** Previous holders count for as long as they are kept, unless that is only for a lost blob. Those may be gone for good.

**Tests.** That test and `a_frozen_incoming_node_holds_nothing_up` now read once more after that second. The first then failed without the fix, as did `a_predecessor_that_keeps_the_data_counts_in_the_check_of_a_reads_token`.
`no_revocation_waits_for_those_that_are_kept_only_for_a_lost_blob` has the other half.

**Cost.** While a predecessor is kept, a revocation takes a second round for that volume.

**An independent check,** by reading, found nothing that breaks within f. Two limits are left, which break no promise since each is a 503 beyond it.

- After a switch, or a node's return, a holder must report a lost blob anew. Until then its predecessors count again. If n − 2f of those are gone for good, a revocation gets 503, and takes effect all the same.
- Only a slice's earliest previous holder counts. If that and the holder are both down, with 2f other shards, reads get 503, though a holder from between the two may have the data.
