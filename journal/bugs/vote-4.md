# vote-4: with no node up, one machine made an hour's token last a month

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** After a power cut a fast machine came up first, and a token was made there with the join secret.

**Cause.** Clocks that had been compared with no other passed for agreeing.

**Fix.** An expiry takes the votes of two machines with nodes, or of one that [holds nearly all the shards](deep-3.md). So does forgetting a token. A cluster that has no nodes yet goes by the clocks that it has.

**Test.** `an_operator_needs_no_nodes_date_and_is_told_that_graces_stand_still`, and `scripts/repros vote-4`.

**Cost.** With no node up, only a token with no expiry can be made.
