# suspect-6: `maintenance` let f shards go while f others lacked uploads

Wrong answer. In 0.3.0. **Found by** an independent test.

**How it showed.** The gateway couldn't reach a node for 1.6 s. 2.6 s later `maintenance` let another go, and certified blobs were left on n − 2f shards.

**Cause.** A node calls itself behind only when it has lacked something for 5 s, since under load some node always lacks the newest stripe.

**Fix.** Each heartbeat also names the ledger's time up to which the node has everything. `maintenance` counts only on nodes for which that is after the command, and waits up to 8 s for them. A straggling sliver doesn't hold that time back for long, as a plain "lacks anything" would.

**Test.** `a_node_says_at_once_since_when_it_lacks_an_upload` and `maintenance_counts_on_no_node_that_lacks_what_was_certified_before_the_command`.

**Cost.** Under load the command can take a heartbeat or two longer.

**What is left.** The margin in `status` still counts a missed upload only after 5 s.
