# store-6: one bad sector in a table cost the whole file

**How it showed.** None of a file's 1,024 slivers was left, and the node deleted the file.

**Cause.** One error failed the read of both copies of a frame. Nor would the second copy always have helped: a small table lies in one block, and
a large one has a block with both lengths, and one in which the copies meet.

**Fix.** After such an error a frame is read block by block, with zeros for the bad ones. That goes for tables, headers, trailers, records and the index.
A table that is lost all the same is [pieced together](../../crates/store/src/scan.rs) from the trailer before it and the headers since. Then the writer appends
a new table, or rewrites the index. Putting the copies further apart would have changed the format, and not helped the files that exist.

**Tests.** `a_bad_sector_in_a_table_costs_only_what_lies_in_that_sector`, `a_table_on_a_bad_sector_is_rebuilt_and_written_again`.

**Cost.** Nothing on a sound disk. The read that meets a lost table reads the file's last append twice, which is about 16 MB.

**An independent check** read the piecing together of tables, and spoiled each block again, and found nothing but [store-10](store-10.md).
