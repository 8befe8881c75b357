# change-7b: with several volumes and a small cache, crashes one after another still cost more scans than the bound has

**Open.** It is what [change-7](change-7.md) left.

**How it shows.** Only in a scale model: `one-by-one-longer` with 120 shards in place of 480, so that its 100 stripes lie in several volumes. The busiest helper read for 2.75 to 3.8 T,
and three changes of four were late, by 3 to 10%. With four times the cache it read for 1.85 T, in two seeds, and with all of it for 1.3 T. Those changes were on time.

**Cause.** Not traced. By arithmetic that cache holds one or two stripes for each volume and axis, where the archive's holds thousands, so this may be only the model's coarseness.
But it may also be that a rebuilder's volumes lie far apart. Those that are ahead are then served at the point of its hindmost one, by reads that nobody shares.

**A fix to try.** Trace it first. Then have a rebuilder hold back a volume that is ahead of its others.

**Test.** `leavers_that_crash_one_by_one_cost_no_more_scans_with_several_volumes`.
