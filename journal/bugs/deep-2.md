# deep-2: a paused machine with most of the nodes deletes a later master

**Found by** an independent test of the [vote on pauses](../pause-vote.md). It is open.

**How it showed.** Five machines held f shards each. One had nine nodes, a gateway, the coordinator and the ledger, and the others had one node each. That one was paused with its clocks for 9 s, while a delete waited in its socket. It reached the other storage machines again 5 s after it woke.
Another gateway confirmed a master 0.1 s after the pause. The delete got 204 five seconds later, and the master was gone. With three nodes on that machine, and as many shards, the delete gets 503.

**The promise.** 20, and rule 9: a delayed edit never undoes a later one. It is [commit-1](commit-1.md) by another route.

**Cause.** `Poll::suffice`, in `crates/client/src/time/pause_vote.rs`, takes the word of one machine alone if it has most of the mark replicas. That counts nodes and not shards, and the machine may be the gateway's own. So while the others are silent the verdict is `Steady`, and not `TooFew`.
When they answer, their leaps don't count, since their last dates are over 3 s older than that verdict.

**Suggested fix.** One machine will do only if an edit can be confirmed without any other: it has all but 2f of the replicas' shards. `is_compared`, in `wall_clocks.rs`, counts nodes in the same way.

**Test.** [The script](../../tests/regression/clocks/a-paused-machine-with-most-of-the-nodes-deletes-a-later-master.py).
