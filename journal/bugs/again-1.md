# again-1: a rebuild that resumed kept what it had learned while the nodes couldn't read

**Found by** an independent test of the fix of [last-2](last-2.md).

**Seen.** The nodes' storage gave garbage. A run with `--abandon-volumes` was refused for the backup's blobs. The storage was mended, and a run with no flag exited with 0, without the edits since the backup.

**Cause.** A run that resumed never collected the edits again, and took a node that was now well for the one that had been scanned.

**Fix.** A node that has finished salvaging counts as one that was added, so the rebuild starts over. And a run that lacked edits collects them again if it was refused, or if it was beyond f and no longer seems so.

**Tests.** `nodes_that_can_not_give_the_last_rows_that_they_have_stored_count_as_missing`, `it_changes_nothing_while_over_f_shards_are_being_salvaged`. Each now has a run that gives the volumes up, and is killed.

**Cost.** If one node was salvaging and the run is interrupted, the next starts over.
