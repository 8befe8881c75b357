# heal-1: one rack's outage put over 2f shards in another

**Found by** an independent test of the core.

**How it showed.** Ten racks held f each, and one of them had four times the nodes. A small one was off for a while, and the change that started by itself gave the large one 31 shards of 100, where 12 would have done.
Without that rack no blob could be read. Retiring one of eleven racks while another was in maintenance did the same.

**Cause.** When no plan kept every domain within f, the planner dropped the limit, and went by capacity alone.

**Fix.** It raises the limit in steps: f, the least that so many domains allow, halfway from there to 2f, and 2f. Only then does it go by capacity.
The first version also refused to replace failed nodes by taking a domain past 2f, which was worse ([racks-1](racks-1.md)), and let small racks fill up ([racks-2](racks-2.md)).

**Test.** `with_one_rack_too_few_a_large_one_gets_little_more_than_the_others`.

**Cost.** A fleet with between n/2f and n/f racks of unlike sizes now spreads its shards by rack, so its next change moves some, and its small racks fill sooner. A plan that doesn't fit within f takes up to three more tries, and is then made again from its own result, so that the next change moves nothing for it.

**What remains.** Under n/2f racks, or small ones that would stop uploads, still take one past 2f. Since [last-3](last-3.md) the commands say so beforehand.
