# keys-13: one machine's fast clock made `aws s3 sync` skip a changed file

**Found by** an independent test of the clients.

**How it showed.** The machine ran a gateway and a coordinator, and was ten minutes fast.

**Cause.** It had two of the three votes on an object's date.

**What failed.** Dating no object later than its signature fixed it, and made a slow editor's clock hide his changes from other syncs ([gate-3](gate-3.md)). That was undone.

**Fix.** A gateway already hears the nodes' clocks. If the middle one of those is over 5 s from both its own and the coordinator's, those two have one vote, and the nodes the other. So an editor's clock still counts only where servers bear it out.

**Test.** `clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry`. `scripts/repros keys-13` runs the script that first showed it.

**Cost.** None. It is [left](order-4.md) for an upload by a presigned link, which has no client's clock to bear the nodes out.
