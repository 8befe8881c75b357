# flow-3: after a blip every upload was refused as "full" until the next change

Outage. In 0.3.0. **Found by** an independent test.

**How it showed.** Nine racks were 57% full, and one 92%. Two were away for 6 s. From then on `status` said 92%, and uploads got 503, also when all were back.

**Cause.** The fleet's fill was that of its worst volume. The detour gave the full rack 125 shards, which is more than an upload can do without.

**Fix.** The fill, its forecast and the planner's estimate of overhead go by the usual volumes. A detour leaves out the nodes that are over 80% full if they would get over f shards, unless there is no other detour.

**Test.** `a_detour_opens_whenever_it_may_and_leaves_the_fleet_no_weaker_or_fuller`.

**Cost.** Such a detour is thicker in the other racks: 143 shards in each of seven, in that case.
