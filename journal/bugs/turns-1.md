# turns-1: rot that only a leaver meets names no lease (open)

**Found by** an independent review of [reading back in turns](../turns.md#what-a-review-found).

**Seen,** once on real processes. A leaver found 17 rotten slivers while it handed over. The other holders read only their turn, and the leaver's copy was then deleted.
So rot in their slivers of that lease waits for its turn. The stated chance counts only on turns, and stands.

**Cause.** A node reports damage only in slices that it holds, and the ledger takes it only from a slice's holder.

**Why it is open.** [A patch](../patches/leavers-rot.patch) mends both. With it a leaver's rot raises the bound too, and seed 8 of `--case in-turns` fails by [turns-2](turns-2.md). Fix that first.

**Test.** `rot_that_only_a_leaver_meets_is_followed_up` is expected to fail. It shows the ledger's half. The patch has a test of the node's.
