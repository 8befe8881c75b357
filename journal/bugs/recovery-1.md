# recovery-1: a rebuild gave a certified blob another upload's weak stripes

**Seen.** A blob that was on all 1,000 shards was on 800 after `ledger rebuild`, and one node's death then lost it. It shared content with a failed upload.

**Cause.** Manifests name stripes by root. Copies with one root were handed out best first, in the order of the blobs' IDs, however weak the next was.

**Fix.** A blob takes a free copy only if it is on as many shards as the best. Otherwise it shares the best. For a common root, such as that of zeros, the ledger gave only
the free copies, so the best could be out of sight on a later page. It now gives the best taken one too.

**Test.** `no_blob_is_left_with_weaker_stripes_than_it_had`, `no_blob_gets_a_weaker_stripe_than_the_best_with_that_root`.

**Cost.** Blobs share more often, and a shared stripe is never deleted. That is about one stripe for each root whose copies differ in strength. One more query for each common root.

**An independent check** went through sharing within a page and across pages, mended copies, and a rebuild that resumes, and found no way to a weaker copy.
