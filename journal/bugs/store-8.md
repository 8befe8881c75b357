# store-8: what was removed during a salvage never gave its space back

**How it showed.** After a lost index on flash, half of the store was removed, and 4,039 of 4,052 blocks stayed in use.

**Cause.** The reclaimer kept every absent sliver that the salvage might want, even in records that the walk had passed, and nothing examined those again.

**Fix.** The salvage wants a sliver only in records that are still ahead of it, and has each record examined as it passes, if anything may have been kept there for its sake.

**Test.** `what_is_removed_during_a_salvage_gives_its_space_back`.

**Cost.** The walk reads the header of such a record twice. A step now takes up to 64 records: at one a step, the walk outlasted the healing by so
much that `a_lost_index_costs_no_space` failed on a busy machine.

**An independent check** read what the salvage wants against what the reclaimer keeps, and ran `a_lost_index_costs_no_space` on three busy cores. It found that a salvage gave the reclaimer
records faster than it took them, so that no repair or removal was done until the walk was over. Now each step reclaims its own records, which an upload may wait behind
(`a_salvage_does_not_hold_up_repairs`).
