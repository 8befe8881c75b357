# deep-3: a fast machine with most of the nodes ends others' tokens, and makes one for a month

**Found by** an independent test of the [vote on the date](../date-vote.md). It is open.

**How it showed.** Five machines held f shards each. One had nine nodes, the gateway and the coordinator, and the others had one node each. After a power cut that one came up alone, 30 days ahead. A token for an hour was made there with the join secret, 25 s later.
Once all were up and the clock was right, that token lasted 721 hours, and an editor's token for a week got 401. With three nodes on that machine, and as many shards, the command is refused.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock). It is [vote-4](vote-4.md) and [tokens-11](tokens-11.md) by another route.

**Cause.** `is_compared`, in `crates/client/src/time/wall_clocks.rs`, passes if one machine has most of the nodes, though its clock has been compared with no other. `has_enough_votes` passes too once the other nodes count as dead, so the ledger forgets the tokens that have expired by that clock. [deep-2](deep-2.md) is the same mistake in the vote on pauses.

**Suggested fix.** One machine will do only if no other holds a shard.

**Test.** [The script](../../tests/regression/clocks/a-fast-machine-with-most-of-the-nodes-ends-others-tokens.py).
