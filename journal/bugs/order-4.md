# order-4: the nodes' clocks outvoted a gateway and a coordinator that agreed

**Found by** an independent test of the fixes to the order of edits and to dates.

**How it showed.** Half the nodes were two hours fast. An upload by a presigned link was dated by them, and `aws s3 sync` skipped its successor. That came of [tools-10](tools-10.md)'s fix.

**Cause.** Where the client gives no date, the nodes decided alone.

**Fix.** It is the middle one of the three.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`. `scripts/repros order-4` runs the script that first showed it.

**Cost.** A link through a gateway and a coordinator that share a wrong clock is dated by that, since nothing tells whether they or the nodes are right.
