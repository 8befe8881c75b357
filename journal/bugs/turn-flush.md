# turn-flush: the simulator demanded the follow-up of rot that was never there to find

**Found by** CI. Changes elsewhere dealt new histories to the seeds of `a_slice_in_which_a_turn_finds_rot_is_healed_whole`.

**Seen.** Seeds 0, 2 and 8 of 16 failed in their first change: "a change follows up the rot that it finds".

**Cause.** In seed 0, the only rotten sliver that the turn covered was in a hard disk's log. Such a node [flushes its log](../turns.md#the-log) from memory before it reads its turn. So it read a sound copy, counted no rot, and named no lease.
The judge still demanded that the other holders read that lease.

**Fix.** The judge was wrong. It now leaves out a hard disk's sliver that has become sound while its holder found no rot at all. One that is still rotten, or whose holder found any, counts as before. The seeds are the same.

**Test.** The same one.

**Cost.** None.
