# restore-6: a rebuild of a full fleet made retired nodes the only holders of their old shards

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** In a fleet that was 93% full no plan fitted. The rebuild's change had a bound of a millisecond, moved nothing, and released the successors of five retired nodes.

**Cause.** The fullest copy's node became the holder, retired or not, and with no plan it stayed so. The planner was also told the slices' sizes without the missing ones.

**Fix.** A retired node is never a holder ([outside-1](outside-1.md)). With no plan the rebuild says so, and its change has a real bound. Slices are sized by those that were found. A node's memo says if it has retired, so that needs no backup and no secret of its own.

**Test.** `nor_in_a_fleet_that_is_too_full_for_any_plan`.

**Cost.** A field in the memo.
