# change-7c: with next to no cache, helpers sometimes make a little more than two scans

**Open.** It is what [change-7](change-7.md) left, in the model that was first written for that.

**How it shows.** In `one-by-one` a large helper's cache holds one stripe at most, of 30. In one seed of eleven the busiest helper read for 2.10 T, and all of them 2.07 times what they store.
Two more came to 1.93 and 1.97, and on another build one of four to 2.01. Every change was on time, by 70 s or more. The archive's caches hold thousands of stripes.

**Cause,** from a trace. The rebuilder that is furthest behind is often held by its own rate, or by a larger helper. A helper that has no call from it reads for one that is a few stripes ahead, and with no cache reads those again.
That spends rate which would have gone unused, so it costs reads and little time.

**What failed.** Changing how many batches a rebuilder has on the way, where each fills the cache:

| batches | seeds | the busiest helper read, in T | all, over what they store |
| --- | --- | --- | --- |
| 1 | 8 | 2.3 to 4.6 | 1.4 to 4.1 |
| 2 | 8 | 1.3 to 3.5 | 0.9 to 2.4 |
| 4, as shipped | 12 | 1.2 to 1.9 | 1.0 to 2.0 |
| 8 | 4 of the worst | 1.4 to 1.6 | 1.5 to 2.2 |

Having helpers wait for the one behind was not built. They would then hold every sound successor to the pace of a slow one even when they have rate to spare, which would make real changes late for the sake of this model.

The bound has three readings of a helper: two scans, and reading back. The first scan [now counts as that](storm-1.md), so these changes stay within the three.

**Tests.** `helpers_make_no_more_than_two_scans_even_with_next_to_no_cache` is expected to fail. No single seed can be held to 2.0 without failing by chance, since any change to the code draws its timing anew, and about one draw in ten is over.
So `rebuilders_keep_together_with_next_to_no_cache` holds the mean of its four seeds to 2.0, on both figures, and each to 2.5, to the bound, and to giving up on nobody.

**An independent check** finds that weaker than 2.0 for each seed, and stricter than the 2.5 that it replaced. Only the test that is expected to fail has the right limit.

## Three scans

On a6f11765 seed 4 had the busiest helper read 3.02 times what it stores, where no seed may pass 2.5. The change was on time. Seeds 1 to 16, on that commit and the one before its fixes:

| | the busiest helper read, in T | mean | over 2.0 |
| --- | --- | --- | --- |
| d0dc5ecb | 1.11 to 2.21 | 1.39 | 1 |
| a6f11765 | 1.10 to 3.02 | 1.58 | 4 |

That is too few to show that it has grown worse, or that it hasn't. Later commits gave seed 4 another history, and `rebuilders_keep_together_with_next_to_no_cache` is an ordinary test again. Nothing was fixed, so any change to the code may make it fail.
