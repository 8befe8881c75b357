# scan-spin: two callers handed a scan's lock to and fro for ever

It came with the long reads of [storm-1](storm-1.md), and was never in a release.

**Seen.** Under Red Stuff, seeds 12, 17, 51 and 57 of the simulator looped without waiting. It may also be why `ten_changes_in_a_row…` once left four successors unready for 120 s, but that is not proved.

**Cause.** A caller that got a stripe's lock, and found that another had read the stripe meanwhile, let go and began again. Two such callers each found the lock with the other, and waited for it anew.

**Fix.** The caller takes the symbols while it has the lock (5f49548).

**Test.** `two_callers_that_wait_for_a_third_ones_read_are_both_served`, which spins without the fix.

**Cost.** None.
