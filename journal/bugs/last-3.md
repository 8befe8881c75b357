# last-3: past 75% the planner drops the racks' limit, though that relieves nobody (open)

**Found by** an independent test of the later fixes.

**Trigger.** Two racks of five like nodes, n = 4, f = 1, 63% full. One node of each is retired, so the mean is about 80% whatever the plan.

**Seen.** A rack gets 3 shards of 4, and without it 5 and 8 of 96 blobs can't be read. Nodes reach 87 to 89% all the same, and uploads stop.

**Cause.** 7304a8cd's `USABLE_OVER_F` fails every limit over f once the mean is over 75%, and `Shares::by_node` then fills to 90% with no limit.

**Why it is open.** No fix has been tried yet. Suggested, from reading: use the 75% only where the plan by capacity meets it too. Otherwise try the limits again at 90%.

**Test.** `scripts/repros last-3` runs [its script](../../repros/last/a-change-drops-the-racks-limit-though-that-relieves-nobody.py), which is expected to show the bug.
