# aside-2: a hard disk that is three quarters full, and whose slice files have all rotted beside a sound index, fills up and never heals

**Found by** an independent test of the fixes to the store. No data is lost, but the node counts against f.

**Cause.** The slivers are doubted, and nothing is set aside, so every file gets its replacements at once, and none is finished and compacted.

Nor would a finished one have given its space back on a full disk: `compact::punch` wanted its table, and when that made no sense it noted the file as punched.

**Fix.**
- A hard disk's files with doubts take turns, like those that are [set aside](doubt-4.md). A shard whose turn has stalled for 40 s, as on a lost stripe, goes to the back.
- A file needs no table if all its slivers have been written since. Otherwise the table is read again, like all that is doubted, and the file is punched then.

**Tests.** `also_if_its_index_is_sound`, `a_full_hard_disk_punches_a_file_once_its_table_can_be_read`, `or_once_all_that_it_had_has_been_replaced`.

**Cost.** A disk with little room and much rot heals one volume at a time.

**Left.** The disk needs room for a second copy of one slice's range: at most 1,024 extents.
