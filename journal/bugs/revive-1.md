# revive-1

The page of [restore-7](restore-7.md) says who found it, how it showed, and what the fix, its test and its cost are.
