# stripes-7: a change was late when one large master was rebuilt

**Found by** an independent test of stripes and repair.

**How it showed.** Under the archive profile, at a low repair rate and with two of 40 nodes dead, a change with one blob of 500 MB took 128 s of a bound of 115.

**Cause.** An extent's sums were asked for survivor by survivor, and shard by shard. Those for one shard have the same helpers, and the window held only a few calls. So a few nodes read at any time, and the others' rate went unused.

**Fix.** The calls are the same, but the shards take turns, and within a turn the survivors do. The bound is as it was.

**Tests.** `the_calls_for_a_long_extent_go_to_every_shard_in_turn`, and `scripts/repros stripes-7`, whose change now takes 87 s.

**Cost.** Where a shard of one extent takes several calls, a helper's hard disk may seek between them. That takes a low rate or long sums, and was not measured.
