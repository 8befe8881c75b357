# manual-3, manual-4: what a rebuild had missed was destroyed before the time that it printed

**Found by** an independent test of the operator's procedures.

**How it showed.** Nodes started while their reads gave zeros, so some stripes were in no list, and the operator gave their blobs up. The rebuild promised a week for a second try.
The storage recovered, and after `--delete-after` the nodes deleted those slivers as garbage (manual-3).
And after a second rebuild with no backup, `status` offered the retired nodes that had the only fragments (manual-4).

**Cause.** Only the extents in which the scan had found a fragment were spared, and retired nodes were held back only if that very rebuild had lacked over f shards.

**Fix.** One rule for both. Unless a rebuild has every edit, lacks at most f shards and has given up no blob, all that is older than it is spared, and no machine is offered, until `--abandon-after`.

**Tests.** `a_held_blob_is_missed_whatever_the_memos_say_and_is_never_denied`, and `scripts/repros manual-3`. manual-4's script is in tests/regression/upgrading, needs 6b9345b, and [now undoes](../patches/manual-4.patch) the retirements that a rebuild presumes.

**Cost.** For a week after such a rebuild, what was deleted keeps its space if the node restarts, a low disk frees no file that it has set aside, and no machine is offered for unplugging.
