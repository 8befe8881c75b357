# racks-full: nodes that are added to one rack don't get a full fleet out

**Open.** It is the trade that [last-3](last-3.md) made. No data is at risk.

**How it shows.** A fleet with more than n/f racks is full, and only racks that have f shards get new nodes. After the change uploads are still refused. `epoch plan` and `status` name a rack that needs nodes. Promise 17 has no such condition.

**Why no plan does better.** In the test, one rack of eleven gets thirty nodes. If it keeps to f shards, the other ten have n − f between them, and are 84% full. So uploads resume only if it goes over f, and then its outage stops them. last-3 tried that, and took it back.

**Test.** `nodes_in_one_rack_get_a_full_fleet_out`, which is expected to fail.
