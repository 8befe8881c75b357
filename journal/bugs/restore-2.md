# restore-2: an empty mount point stood for its end of a handoff

**Found by** an independent test of the ledger's backup, restore and rebuild.

**How it showed.** The ledger was lost during a change, and the leavers' disks didn't mount. Their nodes had met a coordinator, so they had marks. The rebuild missed nothing, and with `--abandon-fragments` gave up every older blob. The real disks were then admitted, and called retired.

**Cause.** A slice counted as present if every name in its newest memo was that of a listed node. A memo allowed for a lost disk only in a slice with no previous holder. The rebuilt ledger also went by names.

**Fix.** Each data directory has an ID, which joins, memos, inventories and the rebuilt ledger carry. A name counts only for that disk, and not if it has missed a whole change. For memos from before that, it doesn't count if it has neither a sliver nor a memo. A memo names nobody for a lacking slice of which either end has lost a disk. A rebuilt ledger refuses another disk than was scanned. The [check of the result](../rebuild-gives-up-nothing.md) catches it without any of that.

**Test.** `an_empty_mount_point_does_not_stand_for_its_end_of_a_handoff`, `a_rebuild_has_missed_another_disk_under_a_name_that_it_counted`, `a_held_blob_is_missed_whatever_the_memos_say_and_is_never_denied`, `what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks`.

**Cost.** New fields in `Join`, `Inventory`, `Memo`, `Member` and `History`: about 20 bytes a node in the fleet's record. A ledger migration, and the flag `--abandon-blobs`.
