# leads-4

The page of [rebuild-2](rebuild-2.md) says who found it, how it showed, and what the fix, its test and its cost are.
