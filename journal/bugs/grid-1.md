# grid-1: the bound had no time for a node's many slivers of a small blob

**Found by** an independent test of the grid.

**How it showed.** Eleven nodes on flash had 4,000 blobs of 150 KB, and one died. Nothing was decoded, and cores were idle, yet the change took 47 to 54 s of a bound of 29.

**Cause.** The bound had 3 ms for each blob on a node, whether it has one sliver of it or, as here, a hundred. Each sliver is read back, and many are read again for sums. Repair makes one request at a time, so each costs the disk's latency.

**Fix.** The bound has 0.1 ms for each further sliver of a blob on a node, which makes it 69 s here. Three runs on a shared machine measured that work:

| the change, s | reads by each node | the ten nodes' processor time, s |
| --- | --- | --- |
| 57 | 686,000 | 201 |
| 69 | 684,000 | 223 |
| 31 | 680,000 | 201 |

The first two still had the old bound. So a sliver takes 1.7 reads, and each read is allowed about 60 µs. The slowest run, whose cores were shared with other work, shows that this leaves no margin.
The watchdog's false alarms, which had made those repairs start over, went with [stripes-3](stripes-3.md).

**Tests.** `the_bound_has_time_for_each_of_a_nodes_slivers_of_a_small_blob`, and `scripts/repros grid-1`. That script depends on the disk's latency and on free cores.

**Cost.** A longer bound for fleets with far fewer nodes than shards: 13 ms a blob on ten nodes, and 3.9 on a hundred. A node of the archive has one shard of a volume, so its bound is as it was.

**Not done.** Fewer reads would serve too. A joined call for sums is read slice by slice, though on flash its slivers lie stripe by stripe.
