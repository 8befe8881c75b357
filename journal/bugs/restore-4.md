# restore-4

It has the same cause as [recovery-2h](recovery-2h.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
