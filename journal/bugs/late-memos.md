# late-memos: a scan is refused if the ledger is lost just after it has caught up

**Fixed,** if the cause was read rightly. A wrong refusal, with no loss. **Found by** `commands_outlast_a_rebuild_from_an_older_backup_or_from_none`, once, in a whole run of 05fbce14.

**How it showed.** A restored ledger caught up, and its change finished 0.2 s after the last node had joined. The cluster was stopped 0.15 s later, and the ledger deleted.
With all four nodes listed, the scan said that they "lack 2 of the 4 shards of volume 14", and named nobody.

**Cause.** This is from reading, since the disks were not kept. A node writes no memo until the nodes have vouched for the ledger, and a rebuild's change can finish before that.
So `Memo::predates` makes an exception for a ledger that has been rebuilt since the memo. But it was given `History::rebuilt`, which names only the last *scan*, and not a catch-up.
For about a heartbeat some memos then have the finish, while others are from before the catch-up. The scan takes those nodes to have missed a whole change.

**Fix.** `predates` is given the ledger's term too, which covers both kinds of rebuild. Twelve seeds each of the simulator's `lossy-failovers` and `lost-ledgers` pass with it.

**Test.** Only that one, which failed now and then. None fails every time without the fix.
