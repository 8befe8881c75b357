# blank-1, blank-1b: a node whose log was once zeroed counts as missing in a rebuild

**Found by** the simulator, in seed 2 of `lost-ledgers`, on a commit that was later rebased.

**Seen.** With f = 1, the end of a hard disk's `wal-N` was zeroed. The node healed. Another missed a change, and then the ledger was lost. The rebuild refused, since the first was "still salvaging", 60 s after the damage, with a `--delete-after` of 2 s.

**Cause.** Zeros that are [set aside](../doubts.md) may be a lie of the disk's, so their node stands for no shard until they are freed.

1. Freeing blocks of a `wal-N` only struck them off the list. Each start that replayed the segment set them aside anew, and a rebuild follows a restart.
2. Their last chance waited for the pause between searches, even once they had expired and the node could delete again.
3. Nothing tells the store that its node has healed.

**Fix** (blank-1). Blank blocks of a `wal-N` are punched out when they are freed, as a `log-N`'s are, and their last chance waits for no pause. The second alone was tried first, and left the seed failing.

**Tests.** `zeros_that_were_freed_do_not_come_back_with_a_restart`, `zeros_that_have_expired_are_freed_without_a_pause`.

**Cost.** If that segment is recycled, commits into the hole take a seek more, once.

**Open** (blank-1b). The third cause. Until it has run for `--delete-after`, such a node counts as missing in a rebuild, though `status` shows it sound. `--abandon-volumes` goes on, and still reads its slivers.
A fix would note durably that the node had been found to lack nothing. That weakens a guard against losing blobs, so it needs tests of its own with disks that lie.
Seed 6 of `real-delay` met it again on flash, in [a soak](../ci.md). That seed was not replayed, since its commit was not kept.
`a_store_that_has_healed_of_a_zeroed_log_counts_in_a_rebuild` is expected to fail.
