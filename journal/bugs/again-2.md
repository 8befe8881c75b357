# again-2: nodes that retired under 6b9345b got shards again in a rebuild

**Found by** an independent test of the fix of [upgrading-9](upgrading-9.md).

**Seen.** As there, but 6b9345b writes no memo. The rebuild said nothing, and erasing those nodes lost the archive.

**Fix.** If no node has a memo, one that has no sliver counts as retired. One that still has its released copies can't be told from a leaver that is half way through a handoff, or a holder whose change was superseded:
the disks are the same, and only the lost ledger knew. So it may get shards again, and the rebuild says to erase no node until `status` offers it anew.

**Test.** `nor_with_one_that_retired_before_there_were_memos`. [The script](../../repros/upgrading/nodes-that-retired-under-6b9345b-get-shards-again-in-a-rebuild.py) erases them all the same, and so still loses its blobs.

**Cost.** None.
