# reap-1, manual-8: a node that was stopped while it timed its disk counted as missing in a rebuild

**Found by** independent tests of a blob's life, and of the operator's manual. d0dc5ecb doesn't have it.

**Seen.** Three nodes of ten were killed in their first seconds, and started again. All was well, but a later `ledger rebuild` refused for good: they were "still salvaging".

**Cause.** The speed test appended zeros to the log, and cut them off afterwards. A start [set them aside](../doubts.md), and took them for the sign of a disk whose reads lie.
The stale end of a hard disk's recycled `wal-N` was set aside at any restart too, and could be zeros, if the slivers had been.

**Fix.** The speed test and the check of writes append *fillers*: blocks that say that the log ends there. A commit to a recycled segment ends with one.
A start [still sets them aside](filler-1.md), but what begins with a filler is no sign of a lie.

**Tests.** `a_stop_while_the_disk_is_timed_or_checked_leaves_no_store_salvaging`, `nor_do_the_stale_blocks_of_a_hard_disks_log`.
manual-8's script waits for the zeros, and so needs [a patch](../patches/manual-8.patch).

**Cost.** One more block in a hard disk's commits, in the same write. Earlier versions read a filler as a put of nothing.

**Left.** Zeros that d0dc5ecb left, if it was stopped in its test for the upgrade, are still set aside for `--delete-after`.
