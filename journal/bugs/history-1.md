# history-1: a grace runs out while no gateway reaches the nodes

**Found by** an independent check of recorded histories, on a807bacb.

**How it shows.** A master is overwritten. A firewall then cuts the gateways off from the nodes, but nobody from the coordinators, for longer than the rest of the grace.
`undelete` exits with 75 all along. Afterwards it says "There is nothing to bring back", and the master is deleted. The saved parts of an unfinished upload expire in the same way.
If the gateways are cut off from the coordinators too, both are kept. A blob for which `restore` was run is kept in either case.

It takes an outage beyond f that outlasts what is left of the grace. The script shortens the grace to 40 s.

**The promise.** Promise 19: "Within the grace period a deletion or overwrite can be undone". [life-2](life-2.md) stopped the grace in an outage for that reason, but promise 8's condition names only gateways and nodes that are silent.

**Cause.** `Liveness::out_of_service_since` (`coordinator/src/liveness.rs`) goes by when the coordinators last heard a gateway, and enough nodes. It doesn't ask whether a gateway reaches those nodes, though each renewal says so.
`has_over_f_dead`, which pauses uploads, counts only dead nodes. By reading it also misses those that fail their writes.

**Fix.** A grace [runs only](../grace-pauses.md) while some gateway reaches all but f shards of every volume.

**Cost.** Nothing is deleted while any volume is beyond f.

**Test.** `a_grace_stands_still_while_no_one_gateway_reaches_enough_nodes`, and [a-grace-runs-out-while-no-gateway-reaches-the-nodes.py](../../tests/regression/network/a-grace-runs-out-while-no-gateway-reaches-the-nodes.py).
