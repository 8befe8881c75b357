# change-19b: healing two epochs' rot at once can outlast the bound

**How it shows.** `scripts/simulate SEED --failed-holder rots-overlap`. On the grid with n = 10, holders of f shards rotted in the last epoch, and f more rot or crash while those are being healed.
About one seed in three takes up to 198 s, of a bound of 164.6. Nothing is lost, and no sound node is given up on. Red Stuff keeps its bound.
It first showed in `scripts/simulate 720332 --rot`, with 68 s of 64.5. Later changes have moved that seed on, and it passes with or without a fix.

**Cause.** The change may give up on only f shards, so it has to heal the other f. But all 2f heal side by side, and share the helpers' rate. Each decode reads every sound helper,
and damage comes to light piece by piece, so a stripe is decoded more than once. The bound has 1.5 T for that. Then each helper reads the same slivers again, to read them back.

**Fix, on flash.** Once a helper's reading would take half of the time that is left, a read for repair of an unread sliver goes around the page cache, is checked as reading back would, and counts for it.
The bound is as it was.

**Tests.** `on_flash_healing_two_epochs_of_rot_at_once_makes_no_change_late` and `on_flash_healing_rot_while_f_shards_are_down_makes_no_change_late`.
Without the fix two of the first's eight seeds took 194 and 196 s, and one of the second's 165.5.

**Cost.** Those reads aren't served from memory.

**Fix, on hard disks.** There a decode's read pulls its extent into the page cache, for the decoders of the next stripes, and going around that would cost a seek for every sliver.
So it reads [a stretch of 2 MB](../../crates/node/src/scrub/stretches.rs) from the disk itself, and the node keeps the rest of that for the next decodes. A sliver counts as read back when it is handed out, and so has been paid for.
Copies and sums, whose reads are long already, count as they are. The test is `healing_two_epochs_of_rot_at_once_makes_no_change_late`, with 32 seeds.

**Cost.** Up to 64 MB of memory, late in such a change. What a stretch has and no decode asks for is read again. The simulator has no seeks, so only the count of requests is tested, in `when_time_is_short_decodes_read_a_hard_disk_back_in_stretches_and_hide_no_rot`.
