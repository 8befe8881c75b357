# third-3: a rebuild that saw nothing spared only the first 1,024 blocks

**Found by** an independent test of the third round of fixes to the rebuild.

**Seen.** The nodes' storage gave zeros during a rebuild with no backup, in a cluster that had been rebuilt before. Once it worked again, new uploads got the old stripes' numbers, and the nodes deleted those.

**Cause.** What is spared ends, and new leases begin, 1,024 blocks above the highest that was seen.

**Fix.** Beyond f that is at least 16,384 blocks for each epoch up to the rebuild's own. The nodes' marks have the epoch, and each rebuild raises it by a hundred.

**Test.** `what_one_rebuild_may_have_missed_is_spared_however_far_off_and_by_the_next_too`.

**Cost.** Such a rebuild uses up 1.6 million of a volume's four billion blocks. A volume that has leased over 16,384 in each epoch, and 1.6 million more, is still not covered.
