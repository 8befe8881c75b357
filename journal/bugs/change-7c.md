# change-7c: with next to no cache, helpers sometimes made over two scans

It is what [change-7](change-7.md) left, in the model that was first written for that. The simulator found it.

**How it showed.** In `one-by-one` a large helper's cache holds one stripe at most, of 30. In about one seed of eight the busiest helper read for over 2 T, and once for 3.02. Every change was on time.

**Cause,** from a trace of seed 2 of a2d5058f. A successor had copied 22 primaries and no secondary when its predecessor crashed. It began on both axes at once, so one RPC to each helper asked about stripe 0 and stripe 22.
A helper answers an RPC as a whole, and left stripe 22 until the scan had got there. That took 80 s, and then the successor was furthest behind, and had every helper read its secondaries again.

**Fix.** [Both axes of a volume go in one order](../../crates/node/src/heal/redstuff/mod.rs), so nothing is sent ahead of what the node itself lacks.

| seeds | the busiest helper read, in T | all helpers, over what they store |
| --- | --- | --- |
| 1 to 16 of a6f11765 | 1.10 to 3.02 | |
| 1 to 44, with the fix | 0.95 to 1.56 | 1.01 to 1.82 |

What is over one scan has two causes. Each crash has the first stripes read again for more shards. And a small helper with rate to spare reads for a rebuilder that is a stripe ahead, and with no cache reads that again.

**What had failed.** With 1 or 2 batches on the way in place of 4 the busiest read up to 4.6 T, and with 8 all helpers together up to 2.2 times what they store.

**Tests.** `no_call_about_one_axis_is_sent_ahead_of_the_other`. `rebuilders_keep_together_with_next_to_no_cache` holds each of its four seeds to two scans again, on both figures. It had allowed each 2.5, and their mean 2. `so_they_do_in_the_seeds_that_have_come_closest` has three more.

**Cost.** None. A stripe that lacks both slivers is described once, where it was twice.
