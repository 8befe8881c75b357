# small-retire: `retire` underestimated a fleet of small blobs

**Found by** an independent reading of [plan-3](plan-3.md)'s fix. `scripts/repros small-retire` then showed it.

**How it showed.** File systems were 72% full of blobs of 300 bytes. `retire` let two nodes of eight go without a word, which left the others 84% full.

**Cause.** The stores' headers and padding were in no figure ([fill-1](fill-1.md)), and a plan allowed a tenth at most for all that isn't a sliver.

**Fix.** That of fill-1. A plan allows for the padding that the nodes report, and for a tenth beyond it.

**Test.** `a_plan_allows_for_the_padding_of_small_blobs`.

**Cost.** Slivers that have been moved need less padding than uploads do, so such a plan errs high: it said 100% here.
