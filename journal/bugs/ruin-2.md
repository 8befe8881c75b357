# ruin-2: a segment's number could still come again, and the node then punched holes in sound slivers

**Found by** an independent test of the fixes to the store. The fix of [aside-3](aside-3.md) had caused it, and it was never released.

**Seen.** A flash node started with an older checkpoint and index than its slice files, and without its newest segment. Later it lost its checkpoints. It then destroyed 64 slivers of its own.

**Cause.** The first start had a sound index, and so made that segment again. The second adopted trailers whose entries pointed into the old one, and a replacement freed blocks on their word.

**Fix.** No start can rule that out. But one index can have entries into two segments of one number only if it has adopted a file. So a file says whether it was ever adopted, and such a file's entries
free only blocks in which a walk of the log has found no record. Skipping numbers stays, as a second guard.

**Test.** `nor_if_the_index_is_lost_only_after_that_number_has_come_again`.

**Cost.** A field in the index. If a store has ever lost its index, and its log later turns to garbage, it heals without room for a second copy only after `--delete-after`, when the log is walked.
