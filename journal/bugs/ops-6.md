# ops-6

It has the same cause as [rebuild-3](rebuild-3.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
