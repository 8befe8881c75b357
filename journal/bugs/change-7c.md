# change-7c: with next to no cache, helpers sometimes make a little more than two scans

**Open.** It is what [change-7](change-7.md) left, in the model that was first written for that.

**How it shows.** In `one-by-one` a large helper's cache holds one stripe at most, of 30. In one seed of eleven the busiest helper read for 2.10 T, and all of them 2.07 times what they store.
Two more came to 1.93 and 1.97, and on another build one of four to 2.01. Every change was on time, by 70 s or more. The archive's caches hold thousands of stripes.

**Cause.** Not traced. Probably a helper reads for a rebuilder that is ahead whenever the one behind has no call waiting, as between its passes, and without a cache each such read is made again.

**A fix to try.** Have a helper wait a moment for the rebuilder that is behind.

**Test.** `helpers_make_no_more_than_two_scans_even_with_next_to_no_cache`. `rebuilders_keep_together_with_next_to_no_cache` keeps it from getting worse.
