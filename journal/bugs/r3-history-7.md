# r3-history-7: a gateway kept a revocation that the ledger had lost

**Found by** an independent test of 0.3.0.

**How it showed.** `token revoke` got 503, and a failover lost its commit. The token then got 403 on one gateway and 200 on the others (history-7). If the lost edit had narrowed a group, its members got 503 until each gateway restarted (forks-7).

**Cause.** A gateway remembers each revocation that a later view lacks, so that a restored backup revives no token. Nothing ever emptied that set.

**Fix.** It empties it once the ledger has passed a new check against the nodes' marks, with the same tokens before and after. A confirmed revocation has a mark, so that ledger has lost only those whose commands failed.

**Test.** `a_gateway_forgets_a_revocation_that_no_node_had_when_the_ledger_lost_it`.
