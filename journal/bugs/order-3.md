# order-3: with a slow coordinator MinIO's first try still deleted a master

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** As [tools-3](tools-3.md), with a coordinator that was 15 s slow.

**Cause.** That of [order-1](order-1.md).

**Fix.** That of order-1.

**Test.** `a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock`. `scripts/repros order-3` runs the script that first showed it.

**Cost.** None more.
