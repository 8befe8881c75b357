# heal-1: one rack's outage put over 2f shards in another

**Found by** an independent test of the core.

**How it showed.** Ten racks held f each, and one of them had four times the nodes. A small one was off for a while, and the change that started by itself gave the large one 31 shards of 100, where 12 would have done.
Without that rack no blob could be read. Retiring one of eleven racks while another was in maintenance did the same.

**Cause.** When no plan kept every domain within f, the planner dropped the limit, and went by capacity alone.

**Fix.** It raises the limit in steps: f, the least that so many domains allow, halfway from there to 2f, and 2f. Only then does it go by capacity. Such a plan is not used to replace failed nodes
if it gives a domain over 2f shards and none has that now. They keep their shards, and `status` says that there is no room to replace them, until the operator retires them.

**Tests.** `with_one_rack_too_few_a_large_one_gets_little_more_than_the_others`, `no_failed_node_is_replaced_by_putting_over_2f_shards_in_one_rack`.

**Cost.** A fleet with between n/2f and n/f racks of unlike sizes now spreads its shards by rack, so its next change moves some, and its small racks fill sooner. A plan that doesn't fit within f takes up to three more tries.

**What remains.** A retirement, or racks that are full, can still take one past 2f. `status` warns once it holds over f, but `retire` and `epoch plan` don't say so beforehand.
