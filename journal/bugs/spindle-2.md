# spindle-2: full flash gives up sound slivers, frees nothing, and doesn't heal

**Found by** an independent test of the fix of [ruin-4](ruin-4.md), on 3ddd0065. That fix caused it: 0.2.0 recovers within seconds.

**How it shows.** One node's flash is 97% full or more, and reads of its log give garbage for over twice `--delete-after`. No byte has changed. The node gives up half of its slivers or more, and the disk stays as full as it was.
When the reads are right again it stays `full`, and logs "couldn't search what is set aside: the disk is full". After ten times `--delete-after` it stored 21 MB of 100, in 102 MB of the disk.
No blob is lost, but the node counts against f. It is a race, which showed in 4 runs of 4 with the script's times, and in 4 of 8 with other times and fills.

**The promise.** 7: within f nodes heal by themselves, and a disk that fails its reads for a while loses nothing.

**Cause.** By reading: `forget_doubted` drops the entries, but the reclaimer can't parse their records, and frees no block. After a second `--delete-after` those records are set aside.
Once they can be read, `Search::blocks` must copy their slivers before it releases them, and has no room for one step. `search::run` lets nothing expire whose search has failed.

**Test.** [full-flash-gives-up-sound-slivers-and-never-heals.py](../../tests/regression/disks/full-flash-gives-up-sound-slivers-and-never-heals.py).
