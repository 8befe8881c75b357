# racks-2: a small rack stopped all uploads in a fleet that was a third full

**Found by** an independent test of [heal-1](heal-1.md)'s fix, which caused it for fleets of under n/f racks.

**How it showed.** Racks of 6, 6, 6, 6 and 2 like nodes held 2f each. The small one reached 80%, which stops uploads, and no change moved anything off it.

**Cause.** The planner relieves a node only past 90%, which it can't reach once uploads have stopped.

**Fix.** A limit of over f for each domain is kept only if it fills no node past 75%.

**Test.** `a_small_rack_is_relieved_before_it_stops_uploads`.

**Cost.** The larger racks get more shards sooner, and may pass 2f.

**Since.** [last-3](last-3.md) has replaced the 75% by one rule for every limit, which also mends [handoff-6](handoff-6.md).
