# manual-1: trying a backup beside the cluster condemned the live ledger

**Found by** an independent test of the operator's procedures.

**Seen.** A backup got a coordinator of its own, which no node followed, and a token was made there. The real cluster answered 503 until it was rebuilt, and that rebuild replayed the trial's token.

**Cause.** The backup has the nodes' addresses. The command had them store its mark and its row, and only then waited for the rollback check, which never passed.

**Fix.** A coordinator gives out no mark or row to be stored until it has passed that check.

**Test.** `a_backup_that_is_tried_beside_the_cluster_does_not_condemn_its_ledger`.

**Cost.** An edit that gets 503 for that check, as it did before, is now on no node until a later one is confirmed. That goes for a revocation too.
