# grid-2: on the grid, a rotten hard disk still filled up and didn't heal

**Found by** an independent test of the grid, with [aside-2](aside-2.md)'s script. No data was lost, but the node counted against f.

**Seen** in 3 runs of 12 on a disk that was 78% full, and whose slice files were all ruined.

**Cause.** Such a disk heals a few shards at a time, since a ruined file gives its space back only when all of it has been replaced. But a decoder sends a holder every sliver that it lacks of a stripe, whatever it has asked for.
So all of a volume's files grew together. In the script those took about as much as was free, so it was nearly luck. The script now fills the disk to 84%.

**Fix.** A holder drops the delivered slivers of shards that wait for their turn. A disk that has filled all the same now gets out by [ruin-4](ruin-4.md)'s fix.

**Tests.** `also_on_the_grid_where_a_decode_sends_it_more_shards_than_fit`, and `scripts/repros grid-2`.

**Cost.** For such a disk a stripe is decoded once for each turn, and not once in all.
