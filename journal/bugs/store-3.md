# store-3: a data directory that was out of place for a moment was destroyed by its node

**How it showed.** The directories were moved away under running nodes, and came back untouched. Every blob that had been read meanwhile was lost.

**Cause.** Files were opened by path, a missing file counted as damage at once, and the log, still open on the real disk, recorded the loss durably.

**Fix.** Every name is looked up in the descriptor of the directory that was locked. For files that are moved out of the directory itself, a missing file
is no damage while both identity files are elsewhere too: the node reports that its reads fail, and forgets nothing.

**Tests.** `a_data_directory_that_is_out_of_place_is_used_all_the_same`, `nothing_is_forgotten_while_all_the_files_are_elsewhere`.

**Cost.** One descriptor. A directory that is deleted and made anew under a running node is not used until a restart: the node's disk counts as failed.

**An independent check** moved single files and all of them, which found [a bug](store-2.md). And a store with over 256 files could close its identity files, and make new ones
while all were elsewhere, after which the rest counted as lost. They now stay open
(`nor_if_a_mark_is_recorded_meanwhile_in_a_store_with_more_files_than_it_keeps_open`).
