# recovery-2i: a rehearsed rebuild speaks for old disks in the 101st change after it (open)

**Found by** reading the fix of [recovery-2d](recovery-2d.md#evidence-that-comes-before-the-memos).

**Seen,** only in its test. A rebuild goes on with no `--abandon-volumes`, though over f shards are on disks that have missed changes. In the epoch before, it is refused.

**Cause.** A rebuild into a spare database stamps every disk with an epoch 101 above the real ledger's. The stamp counts once some node has heard of its epoch and its commit number, and until that epoch's change has finished.
Nothing tells the real ledger's epoch of that number from the rehearsal's. So it takes the loss of the ledger during that one change, with no other rebuild in between.

**Test.** `a_rehearsed_rebuild_speaks_for_no_old_disk_once_the_real_ledger_has_its_epoch` is expected to fail.
