# tools-10: an upload by a presigned link was dated by the slower of two servers

**Found by** an independent test of the clients and connectors.

**How it showed.** A coordinator was a day slow. A replaced file kept its old date, and a mirror skipped it.

**Cause.** With no client's clock to decide between the gateway's and the coordinator's, the earlier was taken.

**Fix.** The nodes' middle clock has the third vote.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`. `scripts/repros tools-10` runs the script that first showed it.

**Cost.** None, since [order-4](order-4.md).
