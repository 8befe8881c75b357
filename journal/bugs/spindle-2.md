# spindle-2: full flash gives up sound slivers, frees nothing, and doesn't heal

**Fixed. Found by** an independent test of the fix of [ruin-4](ruin-4.md), on 3ddd0065. That fix caused it: 0.2.0 recovers within seconds.

**How it shows.** One node's flash is 97% full or more, and reads of its log give garbage for over twice `--delete-after`. No byte has changed. The node gives up half of its slivers or more, and the disk stays as full as it was.
When the reads are right again it stays `full`, and logs "couldn't search what is set aside: the disk is full". After ten times `--delete-after` it stored 21 MB of 100, in 102 MB of the disk.
No blob is lost, but the node counts against f. It is a race, which showed in 4 runs of 4 with the script's times, and in 4 of 8 with other times and fills.

**The promise.** 7: within f nodes heal by themselves, and a disk that fails its reads for a while loses nothing.

**Cause.** By reading: `forget_doubted` drops the entries, but the reclaimer can't parse their records, and frees no block. After a second `--delete-after` those records are set aside.
Once they can be read, `Search::blocks` must copy their slivers before it releases them, and has no room for one step. `search::run` lets nothing expire whose search has failed.

**Fix.** Slivers that there is no room to copy are taken back where they lie: only their entries are written, in one append for each slice file. The next search finds them held, and releases the blocks from what is set aside.

To drop them instead was weighed, since they had been given up. But their stripes were known to be safe only then, which may be days ago.

**Cost.** Up to 10 MB of memory during such a search.

**Left.** The entries need a few blocks for each file, and don't get them from the reserve, which is for removals. While the reads give garbage, the slivers are still given up.

**Tests.** `full_flash_takes_back_what_it_gave_up_with_no_room_for_a_copy`, and [full-flash-gives-up-sound-slivers-and-never-heals.py](../../tests/regression/disks/full-flash-gives-up-sound-slivers-and-never-heals.py).
