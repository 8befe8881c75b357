# third-4: nodes that were dead when they retired got shards, if the backup no longer had them

**Found by** an independent test of the third round of fixes to the rebuild.

**Seen.** As in [twice-4](twice-4.md), with the join secret. An earlier rebuild had gone on without them, or they had been forgotten, and the backup was from after that.

**Cause.** Their retirement was older than the backup, which didn't list them, so they passed for newcomers.

**Fix.** A node with no share that the backup lacks, and whose mark is older than the backup's last rebuild or forgetting, is to leave, and is named.

**Test.** `nor_does_a_dead_one_that_the_backup_has_gone_on_without_get_any`.

**Cost.** One that had only been left out needs `retire --undo`, if it has the join secret. If they are many the operator is [asked](fourth-8.md).
