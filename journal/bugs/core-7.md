# core-7: under Red Stuff an added node got whole columns

**Found by** an independent test of the core.

**How it showed.** 20 nodes got a 21st. Its loss was rebuilt by decoding every stripe, with 9.7 times its size in traffic.

**Cause.** Each node gave up the end of its run of shards. Equal runs end at even spacing, as the shards of a column lie.

**Fix.** A node takes another of the shards on offer, rather than the last that its domain lacks of a column.

**Test.** `an_added_node_gets_no_whole_column`.

**Cost.** A few runs of shards are split. No slice is moved for it, so a node that has a whole column keeps it, and so does its one successor.
