# ruin-6: a long lie about the log and the entries destroyed sound slivers on every node

**Found by** an independent test of the fixes to the store. A fix of [ruin-4](ruin-4.md) had caused it, and it was never released.

**Seen.** Reads of all nodes' logs and slice files gave garbage for longer than `--delete-after`. The disks, 12% full, were emptied, though no byte had changed.

**Cause.** Slivers that were only doubted no longer kept their blocks if their entries couldn't be read either.

**Fix.** That is undone.

**Test.** `a_lie_about_the_log_and_the_entries_that_outlasts_the_wait_costs_no_sliver`.

**Cost.** ruin-4 was open again, until it got another fix.
