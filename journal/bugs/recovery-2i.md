# recovery-2i: a rehearsed rebuild spoke for old disks in the 101st change after it

**Found by** reading the fix of [recovery-2d](recovery-2d.md#evidence-that-comes-before-the-memos).

**Seen,** only in its test. A rebuild goes on with no `--abandon-volumes`, though over f shards are on disks that have missed changes. In the epoch before, it is refused.

**Cause.** A rebuild into a spare database stamps every disk with an epoch 101 above the real ledger's. The stamp counts once some node has heard of its epoch and its commit number, and until that epoch's change has finished.
Nothing tells the real ledger's epoch of that number from the rehearsal's. So it takes the loss of the ledger during that one change, with no other rebuild in between.

**The kind.** Whether the nodes had followed a rebuild's ledger was inferred from numbers, which other ledgers reach too. Two rebuilds from the same marks even begin with the same epoch and commit number, whatever disks they have scanned.

**Fix.** A rebuild has an ID: a digest of the disks and marks that it found, and of its first epoch. It goes into the stamps and into the ledger, and from there into every memo. A stamp counts only if the newest memo has its ID.

**Cost.** Eight bytes in a memo. A stamp no longer counts on the marks' word alone, before any node has written the new ledger's memo, nor if an earlier program has made it. Such a rebuild may be refused, which changes nothing.

**Tests.** `a_rehearsed_rebuild_speaks_for_no_old_disk_once_the_real_ledger_has_its_epoch`, `nor_for_a_real_rebuild_that_has_scanned_other_disks`.
