# rebuild-5

It has the same cause as [rebuild-4](rebuild-4.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
