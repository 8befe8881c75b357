# turns-1: rot that only a leaver met named no lease

**Found by** an independent review of [reading back in turns](../turns.md#what-a-review-found).

**Seen,** once on real processes. A leaver found 17 rotten slivers while it handed over. The other holders read only their turn, and the leaver's copy was then deleted.
So rot in their slivers of that lease waited for its turn.

**Cause.** A node reported damage only in slices that it held, and the ledger took it only from a slice's holder.

**Fix.** A previous holder names its rotten leases too. They become suspect, and its successor's slice doesn't count as damaged. That raises the bound, so it needed the fix of [turns-2](turns-2.md).

**Tests.** `rot_that_only_a_leaver_meets_is_followed_up`, `a_previous_holder_names_its_rotten_leases_until_the_ledger_has_them`.
