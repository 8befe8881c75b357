# recovery-2h: newcomers that missed their switch stood for their shards in a rebuild

**Found by** the simulator, in seed 11003603 of f5fe1444, and on real processes by an independent test of the ledger's backup, restore and rebuild (restore-4).

**How it showed.** Five newcomers lost their link to the coordinator at the switch, and took uploads. The ledger was lost, and the leavers were not listed. The rebuild missed nothing, and with `--abandon-fragments` gave up every older blob.

**Cause.** A volume's age was taken from the memos that name it. Once the others had heard of the switch it looked newer than the newcomers' memos, so their few uploads passed for the whole shard.

**Fix.** A memo says how many volumes there were. A copy in one of those, of a slice that the memo doesn't mention, never stands for its shard. The [check of the result](../rebuild-gives-up-nothing.md) catches it without that.

**Test.** `newcomers_that_missed_their_switch_do_not_stand_for_their_shards`.

**Cost.** A field in the memo.
