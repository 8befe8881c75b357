# aside-3: a flash node whose log has been overwritten with garbage keeps that space, and if it is three quarters full it never heals

**Found by** an independent test of the fixes to the store. No data is lost, but the node counts against f.

**Cause.** Since [aside-1](aside-1.md)'s fix only what is set aside is freed on an entry's word, and garbage in records that a checkpoint has flushed is only doubted. 
**Fix.** A doubted sliver's own blocks are freed with its replacement whenever its record's header isn't whole. That rests on no segment's number being used twice, which aside-1's fix had left two ways round:
a lost index beside a checkpoint that is older than a lost segment, and a second loss of everything. Now every start that goes by a file's trailer skips numbers, and draws from 2³¹ if no segment is left. That was [not enough](ruin-2.md), so an adopted file's entries still free only what is set aside.
The rest of such a record, which for small slivers is all of it, is [set aside](sweep-1.md) after `--delete-after`, and freed after that time again.

**Tests.** `flash_whose_log_is_garbage_takes_replacements_without_room_for_both`, `nor_after_the_loss_of_the_index_and_of_the_newest_segment`.

**Cost.** A read of a block for each record in which doubted slivers are replaced.

**Left.** Flash that is over half full of slivers under 8 KB, and whose log is all garbage, heals a part in each such wait. It counts against f meanwhile, and emptying its directory is quicker.
