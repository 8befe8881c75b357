# restore-8

It has the same cause as [rebuild-6](rebuild-6.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
