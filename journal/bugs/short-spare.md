# short-spare: a rebuild keeps a stripe that no node can repair

**Partly fixed.** Found by `scripts/simulate 27` on d82945f7: "n36 was healthy, and not ready past the bound of the change to 553".

**Seen.** Stripe 2/10244.3, of 12 bytes, was garbage. Nobody handed it over, and by the time of a rebuild its primaries were listed on 3 of 13 shards, with f = 4.
Afterwards its holders found no way to repair it, through two changes, until it was deleted 25 s later. No blob was degraded or unreadable.

**Cause.** Three slivers would decode so short a stripe, so the scan took it for readable. Mending could read only two of them, and why the third failed was not traced.
The stripe was kept as a spare all the same, which makes it live.

**Fix.** If the rebuild lacks nothing, a stripe that no blob has taken, and that mending has left on fewer than n − f shards, is a fragment. The nodes keep it for as long, and don't try to repair it.

**An independent check** of the first fix, 2b1e6720, found that it can cost no blob: it looks only at stripes that are not live once every blob has been put together, and the nodes spare what it gives up.
But it drew the line at n − 2f. Mending that fails leaves the listed count, so a rotten stripe on n − 2f shards or more was still kept. And the report counted what it gave up neither as kept nor as fragments. Both are mended.

**Test.** `no_node_is_to_repair_a_stripe_that_no_blob_needs_and_that_can_not_be_mended`, which fails on 2b1e6720.

**What is left.** A rebuild that may lack a blob still keeps such a spare: `nor_is_one_after_a_rebuild_that_may_lack_a_blob` is expected to fail. It may be a part of that blob, its fault may pass, and no change hands a fragment over.
Any rebuild keeps one that is listed on n − f shards, over f of which have rotted, since it reads no such stripe.
