# recovery-2g: a ledger that had gone back made a rebuild wait for nodes that had been unplugged

**Seen.** In seed 13 of `checked-rot` on 0fa09443 a rebuild with every node was refused, and asked for four that had retired. It changed nothing.

**Cause.** Their change had finished, and every memo said so. The ledger went back, unannounced, to before that. A coordinator that had slept through it all superseded the change, and a gateway gave the nodes the [successors](recovery-2b.md) of that epoch.
Those of a superseded change name its leavers too, and being of a later epoch they outranked the memos.

**Fix.** For a node that they name only as a previous holder, the successors also say which change replaced it. If a memo says that this change has finished, the memos' word on its slices stands. Within one history that is never so.

**Tests.** That seed, which has the same history up to the rebuild, and `leavers_are_not_missed_once_a_memo_says_that_their_change_has_finished`.

**Cost.** One more field in the successors, which is empty unless a change was superseded.

**What is left.** If the superseding change itself moved one of a leaver's slices again, that leaver still counts as missing. The refusal changes nothing, as in [recovery-2d](recovery-2d.md).

**An independent check,** by reading, found no way for it to let a rebuild go on without over f shards: a successor that was given up on still has its leaver in the memos, and stale memos don't count. Older successors still decode.
