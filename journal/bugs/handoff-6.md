# handoff-6: a full fleet was doubled, as `status` advised, and still refused every upload

**Found by** an independent test of changes of fleet.

**How it showed.** Ten machines were full, and five got two more nodes each. After the change 40% of the capacity was in use, and every upload got 503.

**Cause.** The planner held each domain to f until a node would pass 90%, but uploads stop at 80%.

**Fix.** With just n/f domains the limit of f gives way by the same rule as the others ([last-3](last-3.md)). If the fleet would be too full all the same, the plan says so, and names a domain that needs room.

**Test.** `nodes_in_half_of_the_racks_get_a_full_fleet_out`.

**Cost.** Where small racks with over f shards together are 73% full, the large ones go over f, so that losing one stops uploads. The plan and `status` warn of that.
