# stripes-5: uploads stayed down after 2f + 1 mark replicas were replaced

**Found by** an independent test of changes and repair. b7cba580 recovered by itself.

**Seen.** Of 45 nodes with f = 1, three died and were replaced. The change never ended, and every upload got 503 until an admin gave `--trust-ledger`. That is against promise 8.

**Cause.** A large fleet kept its marks on 4f + 1 shards, and its gateways heard only those. So 2f + 1 of them could vouch for a backup, and no switch could do without them.

**Fix.** The narrow set is [given up](../mark-replicas.md#given-up). Gateways hear all n shards. A set that 0.2.0 has left ends with the next switch, or with `upgrade --finish`.

Until then a gateway of 0.2.0 may run, so a set that is lost is still awaited. `status` then asks for the finish, which the replaced nodes don't hold up. The check for a restore stays on.

**Tests.** `uploads_go_on_once_the_first_2f_and_one_shards_are_lost_and_replaced`, `unannounced::narrow`, `fleet::tests::narrow_marks`, and the model's `marks::`. `scripts/repros stripes-5 stripes-5b` have real processes, and the second rolls a807bacb forwards and back.

**Cost.** On 1,000 nodes a lone upload makes 900 more small calls, in one more round, and a 404 or an S3 read 673 more. A large fleet's listings and S3 reads again get 503 while any 2f + 1 shards of volume 0 are down.
