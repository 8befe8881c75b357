# order-3: with a slow coordinator MinIO's first try still deleted a master

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** As [tools-3](tools-3.md), with a coordinator that was 15 s slow.

**Cause.** That of [order-1](order-1.md).

**Fix.** That of order-1.

**Test.** `test_nor_does_one_that_comes_just_after_a_retry_with_its_own_signature`. `scripts/repros order-3` runs the script that first showed it.

**Cost.** None more. The test has right clocks, so only the script shows this bug.
