# admin-1

It has the same cause as [rebuild-2](rebuild-2.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
