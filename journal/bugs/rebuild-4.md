# rebuild-4: the loss of a stripe that a rebuild had shared named no blob, and never ended

**Found by** an independent test of the ledger's failover, backups and rebuild.

**How it showed.** Two blobs began alike, and a node had missed one's copy, so a rebuild gave both the other. When that was lost, `status` spoke of an unfinished upload, and the margin stayed negative even after both had been uploaded again or deleted.
A deleted blob that shared its first stripe was also served while the ledger was away (rebuild-5).

**Cause.** A shared stripe has no owner, and all else takes a stripe to have one.

**Fix.** The rebuild repairs the weaker copy, or makes a new one, so that each place in a blob has its own. It shares one only if that fails, and says so. For those, and for what earlier rebuilds have shared, `status` says that the stripe is of several blobs,
and a gateway asks the nodes about a blob's last stripe, which is never shared. Such a stripe is still dropped only by another rebuild.

**Test.** `blobs_that_begin_alike_each_get_a_stripe_of_their_own`.

**Cost.** The rebuild decodes and sends each such stripe.
