# backup-3: a stale copy's lifecycle rule removed a current master

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** On the live ledger a master was made current again, and the rule was withdrawn. A stale copy woke and applied the rule. After the rebuild the master was gone.

**Cause.** Rules relied on the check that a coordinator makes when it starts. No gateway brings them the nodes' marks.

**Fix.** Before it removes anything, the coordinator makes a commit, and waits until enough nodes have named it in their heartbeats, with their marks. A removal that a freeze carries past that [gives way](../two-ledgers.md) in a rebuild to a confirmed edit of the key or of the rules.

**Test.** `a_lifecycle_rule_whose_withdrawal_was_lost_removes_nothing`.

**Cost.** A pass that has work waits two or three heartbeats for every 2 s of it, so it removes about half as fast.
