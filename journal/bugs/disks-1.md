# disks-1

It has the same cause as [restore-5](restore-5.md), whose page says who found it, how it showed, and what the fix, its test and its cost are.
