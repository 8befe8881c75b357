# retry-3: one coordinator's fast clock dated a key in the future

**Found by** an independent test of the fix of [outside-4](outside-4.md).

The page of [outside-4](outside-4.md) has how it showed, its cause, its fix and the cost.

**Test.** `an_outvoted_clock_is_named_and_changes_nothing`.
