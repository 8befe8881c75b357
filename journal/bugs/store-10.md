# store-10: a bad sector in a header cost all the slivers that it describes

**Seen.** One bad sector cost a node one extent's part of a slice, up to 2 MB, or in the log's tail one put or append. They were healed.

**Cause.** Both copies of a short header lie in one sector, and nothing else had its slivers' roots and checksums.

**Fix.** A header that describes several slivers is written again after them: at the end of a piece, and in the padding of a log record. It is read only if the first is lost.
In the log that takes an unreadable block, since zeros there mean a record that was torn or given back. What an earlier version wrote has no such copy until it is compacted or moves.

**Test.** `a_bad_sector_in_a_header_costs_only_what_lies_in_that_sector`, which tries every block of every file.

**Cost.** About 110 bytes a sliver in a hard disk's slice files and 12 in the log, and on a hard disk a second block of the log for each append of a large repair. Older data directories open as they are.

**An independent check** found that each of a run of bad sectors in the log began a search that read all the rest again: 100 of them failed over 10,000 reads at a start, which is hours on a real disk.
The search now ends at a second bad block (`a_start_meets_each_of_a_run_of_bad_sectors_only_a_few_times`). By reading, no copy revives a torn or failed commit, or passes in an older file: each is valid only at its own position,
a failed commit is cut off, and the last is checked.

On flash, giving back a part of a record's space took its footer too. It now stays for as long as the header does, which keeps a block or so more of such a record
(`nor_does_it_cost_more_once_the_end_of_its_record_has_been_removed`).

A second check, by reading, found that the footer still goes with the record's last sliver, and that a record with none, as in earlier versions, keeps nothing more.
