# twice-4: a node that was dead when it retired took the place of the live one of its name

**Found by** an independent test of the fix of [again-5](again-5.md). The fix of [revive-4](revive-4.md) caused it.

**Seen.** Nodes died and were retired, so they never heard of it. New machines took their names. The ledger was lost, and the rebuild's list had the mended old machines first. They stayed, and once they were erased every blob answered 503.

**Cause.** Of two directories with one name the first in the list stayed, unless its own memo said that it had retired.

**Fix.** The list's order means nothing. Of the directories of one name all but one must be known to have retired: by their own memos, by those of over a third of the nodes, which list the secrets that have ended, or by `--retired`.
Otherwise the rebuild refuses, and describes each. It doesn't choose the one that was last in use, since after revive-4's power cut that is an empty mount point.

The same mistake, of trusting a dead node to know, was in two more places:

- **The retirement of a node with the join secret was in no row,** so one that was dead then got shards from an older backup. Rows now name each data directory that is to leave. Where the record can't tell (a gap, an earlier version, or a backup that has another directory under that name), such a node that has no share is to leave, and is named. It stays `retiring` while it has the only copy of a slice. At first it didn't, and the simulator showed `status` offering a working node whose identity had rotted (`one_that_only_may_have_retired_is_not_offered_for_erasing_with_a_slices_only_copy`).
- **A node that had missed a whole change counted towards a stripe's n − f** if the holder of one of its old slices wasn't listed. Now it is only read from, as it already counted as missing in the check of the list.

All of that is in [retired.rs](../../crates/recovery/src/retired.rs).

**Tests.** `two_directories_of_one_name_are_both_read_and_the_operator_says_which_stays`, `nor_does_one_that_was_dead_when_it_retired_after_the_backup`. `scripts/repros twice-4` has the case with secrets that have ended.

**Cost.** A field in `Row`. With two directories of one name the operator may have to add a flag. After a gap, a node with the join secret that was waiting for its first shards needs `retire --undo`.
