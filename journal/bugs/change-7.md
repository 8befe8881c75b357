# change-7, simulator-4: under Red Stuff, leavers that crash one after another cost more scans than the bound has

**Open.**

**How it shows.** Only in scale models so far. With seven crashes among nodes of several sizes, and a cache of 7% of a scan's symbols, helpers read 2.2 to 4.0 times what they store, in eight seeds,
and every change was late. That was before a change read anything back. With a cache that holds everything they now read 0.85, 1.7, 1.7 and just over 2 times, in the test's
four seeds, so a larger cache is not the whole cure.

**Cause.** Each successor rebuilds from wherever its copy had got to, and rebuilders share a helper's read only through its cache of 256 MB. In the archive that is about 0.1% of a scan,
and in every other test it is all of it. Successors of unequal sizes drift apart even if the leavers crash at once. The grid has no such cache.

**A fix to try.** Have a late rebuilder join the scan under way, and wrap round, which makes two scans at most.

**Test.** `leavers_that_crash_one_by_one_cost_no_more_scans_than_the_bound_has`. It scales the cache with `Node::scale_symbol_cache`, and stops once the helpers have made two scans.
