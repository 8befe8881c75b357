# slivers-1: zeros that a fault left in the page cache lost blobs for good

**Found by** an independent test of the store.

**Seen.** A shared disk gave zeros for 4 s while editors read. Downloads after the fault had the nodes forget about 2,000 sound slivers, and 10 blobs of 10 were lost.

**Cause.** The zeros stayed in the cache. A neighbouring sliver was then partly zeros, which no probe looked for, failed its checksum, and was forgotten at once.

**Fix.** A sliver, header or table that makes no sense in the cache is read again from the disk, and every such read drops those pages. If it still fails it is only [doubted](../doubts.md), and is read again later.

**Tests.** `zeros_that_stay_in_the_cache_have_nothing_doubted_and_nothing_set_aside`, `reads_that_lie_for_a_while_cost_a_running_store_no_sliver`, `a_doubted_sliver_is_lacking_and_is_still_there_to_be_collected`, `a_real_bad_sector_is_read_less_and_less_often`.

**Cost.** A field in the log's records and in the index, which d0dc5ecb ignores. A rotten sliver takes its space, and counts in `stored_bytes`, until it is healed. The scrub and repair drop what they read from the cache.
