# aside-1: a node punched holes in slivers that it had just healed

**Found by** an independent test of the fixes to the store. The fix of [doubt-4](doubt-4.md) had caused it, and it was never released.

**Seen.** A flash node lost its log and its checkpoints, and kept its slice files. It healed, and the margin was whole, but `fsck` found 27 of 40 blobs degraded.

**Cause.** The start numbered its log from 1 again. A replacement then freed the blocks that the doubted sliver's entry named, and those had other slivers by now.

**Fix.** On flash a start without a checkpoint skips over 65,536 numbers, by a random step. At first an entry's word also freed only blocks that were set aside, which caused [aside-3](aside-3.md).

**Test.** `healing_frees_nothing_of_a_new_log_on_the_word_of_old_entries`.

**Cost.** None.
