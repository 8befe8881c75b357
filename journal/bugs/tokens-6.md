# tokens-6: after an upgrade an admin's token could delete for good

Found by an independent test of tokens.

**How it showed.** In a cluster that came from b7cba580, a token deleted an object and set the grace to 0. Seconds later nothing could bring it back.

**Cause.** A cluster from before there was a least grace read it as 0.

**Fix.** While a cluster is below version 12 and has no least grace, a coordinator gives it its own `--least-grace`, which is a week by default, or the grace if that is shorter. It does so once, after the nodes have vouched for the ledger, and before it changes the retention or finishes the upgrade.

**Test.** `it_is_a_week_or_the_grace_if_that_is_shorter`, `once_it_has_been_lowered_no_restart_raises_it`.

**Cost.** A cluster of 0.2.0 whose least grace was lowered to 0 by command looks the same, and gets one too, unless its coordinators have `--least-grace 0s`.
