# deep-3: a fast machine with most of the nodes ends others' tokens, and makes one for a month

**Found by** an independent test of the [vote on the date](../date-vote.md).

**How it showed.** Five machines held f shards each. One had nine nodes, the gateway and the coordinator, and the others had one node each. After a power cut that one came up alone, 30 days ahead. A token for an hour was made there with the join secret, 25 s later.
Once all were up and the clock was right, that token lasted 721 hours, and an editor's token for a week got 401. With three nodes on that machine, and as many shards, the command is refused.

**The promise.** No one machine's clock [decides a date](../../docs/operating.md#a-wrong-clock). It is [vote-4](vote-4.md) and [tokens-11](tokens-11.md) by another route.

**Cause.** A date passed for compared if one machine had most of the nodes that weren't leaving. Once the others counted as dead, the ledger also forgot the tokens that had expired by that clock. [deep-2](deep-2.md) is the same mistake in the vote on pauses.

**Fix.** One machine dates or judges an expiry only if it is [enough alone](../date-vote.md#when-one-machine-will-do): it holds n − f shards of every volume. It has a token forgotten only if it holds them all.

**Tests.** `one_machine_gives_the_date_only_if_the_others_are_within_f`, and `scripts/repros deep-3`.

**Cost.** While only one machine with nodes answers, and over f shards are elsewhere, `token create --expires` is refused. Links, forms and tokens that expire get 503, even if that machine has the n − 2f shards for a read.

**What is left.** A machine with n − f shards still dates and judges expiries by its own clock while no other answers, as in a cluster of one machine.
