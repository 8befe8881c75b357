# A large fleet's repair, with fewer dials

Each extent's sums have other terms, so [nearly every fetch was a dial](change-at-scale.md#what-is-left). Now a few *adders* make a large fleet's small sums, on connections that they keep.
On 2,000 nodes with 30 crashes, on a shared machine, that took the change's dials from 42,300 to 27,800, with those that were refused.
