# revive-2: `put` never uploaded a large blob that a rebuild had given up

**Found by** an independent test of the fix for [restore-2](restore-2.md).

**How it showed.** Every answer said to upload the blob again, and `put` of 70 MB retried for ever.

**Cause.** Before it sends a large file, `put` asks for the blob's health. That got 503, as all else about such a blob does.

**Fix.** Its health is that of one stripe with no shards.

**Test.** `what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks`.

**Cost.** None.
