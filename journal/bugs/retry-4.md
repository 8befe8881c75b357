# retry-4: parts were denied while disks failed their reads for a while

**Found by** an independent test of the fix of [words-1](words-1.md).

The page of [words-1](words-1.md) has how it showed, its cause, its fix and the cost.

**Test.** `what_lies_on_disks_that_fail_every_read_does_not_pass_for_saved`.
