# change-7b: with several volumes and a small cache, crashes one after another still cost more scans than the bound has

It is what [change-7](change-7.md) left.

**How it showed.** Only in a scale model, whose 100 stripes lie in four volumes. The busiest helper read for 2.75 to 4.0 T, and three changes of four were late.

**Causes.** A rebuilder told its helpers the point of its hindmost volume, for all its volumes. So those that were ahead were read for at once, with nobody to share the reads, and stayed ahead.
And a batch could take a quarter of a helper's cache, though the batches of all volumes have to fit in it side by side.

**Fix.** Each batch tells its own point, and the mechanism that kept the hindmost is gone. A batch's part of the cache is divided among the node's volumes.

| | the busiest helper read, in T |
| --- | --- |
| neither | 2.75 to 4.0 |
| smaller batches alone (one seed) | 3.2 |
| own points alone (four seeds) | 1.5 to 2.3 |
| both (four seeds, on each of two builds) | 1.2 to 1.6, and once 1.93 |

**Test.** `leavers_that_crash_one_by_one_cost_no_more_scans_with_several_volumes`, with the same model and limits as when it was expected to fail. It runs one seed, since without the fix every seed fails.

**Cost.** A batch that is ahead can hold up one that is behind, if they are in one call. `one-by-one-wide` was ready in 112 s, from 105. The archive's batches are no smaller: with 16 volumes a node the limit is 32 MB.
