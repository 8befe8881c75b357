# doubt-4: real rot on a disk that was over half full was not healed for three days

**Found by** an independent test of the fixes to the store. Keeping what is [set aside](../doubts.md) had caused it.

**Seen.** A stopped node that was 74% full had its index and slice files zeroed. It healed until it was 100% full, with 27 of 90 blobs still degraded. Flash with a zeroed log did the same.

**Cause.** What was set aside stayed for `--delete-after`, even when the node had replaced all that it could have held.

**Fix.**
- A node that is low on space frees a file once it has read a sound sliver of every live stripe in that file's range. The ledger's word counts as it does for garbage (rule 6).
- If the disk has no room for all volumes to heal side by side, they take turns, with as many shards as fit. Otherwise every range would be half done.
- On flash a doubted sliver's own blocks are freed with its replacement, if [its record is ruined](aside-3.md). A checkpoint comes before the log's tail has a sixteenth of the disk, so that the entries are elsewhere.
- Files that are set aside count as condemned, in `fill` and in `status`.

**Tests.** `a_hard_disk_heals_though_it_has_no_room_beside_its_ruined_files`, `so_does_flash_whose_log_is_ruined`, `a_file_is_given_up_early_only_for_replacements_that_are_sound`.

**Cost.** The replacements are read once more. Flash of under 16 GB or so makes more checkpoints.

**Left.** If flash loses its log *and* its slice files, nothing says which blocks had what. With no room for a second copy it heals only [once its directory is emptied](ruin-4.md).
Freeing sooner would rest on other nodes' word, and not on a replacement.

**A sliver whose stripe was yet to be certified** could go with such a file, since only live stripes are replaced. By reading, that took a gateway that was paused across the node's restart.
Now an acknowledgement names the node's incarnation, and lapses when the node joins again (`an_acknowledgement_lapses_when_its_node_joins_again`). A file is set aside only by a start, or for what a start has missed.
That is one more field in a message. An upload that races a restart may have to ask the nodes again.
