# again-4: one stale node made an unanswered hold count again

**Found by** an independent test of the fix of [revive-6](revive-6.md).

**Seen.** As there, but a node that had been off since the backup joined the restored ledger first. The healthy fleet's rebuild needed `--abandon-blobs`.

**Cause.** That node fetched the hold's row, and a row that any node has counts as answered.

**Fix.** A coordinator gives no node such a row until it has passed the rollback check.

**Test.** `a_hold_is_made_though_no_node_has_vouched_for_the_ledger`.

**Cost.** None.
