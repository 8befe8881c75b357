# deep-2: a paused machine with most of the nodes deletes a later master

**Found by** an independent test of the [vote on pauses](../pause-vote.md).

**How it showed.** Five machines held f shards each. One had nine nodes, a gateway, the coordinator and the ledger, and the others had one node each. That one was paused with its clocks for 9 s, while a delete waited in its socket. It reached the other storage machines again 5 s after it woke.
Another gateway confirmed a master 0.1 s after the pause. The delete got 204 five seconds later, and the master was gone. With three nodes on that machine, and as many shards, the delete gets 503.

**The promise.** 20, and rule 9: a delayed edit never undoes a later one. It is [commit-1](commit-1.md) by another route.

**Cause.** The vote took the word of one machine alone if it had most of the living mark replicas. That counted nodes and not shards, and the machine may be the gateway's own. So while the others were silent the verdict was `Steady`, and not `TooFew`.
When they answered, their leaps didn't count, since their last dates were over 3 s older than that verdict. By reading, any machine would have done once the others counted as dead.

**Fix.** One machine will do only if it is [enough alone](../date-vote.md#when-one-machine-will-do): it holds n − f shards of every volume.

**Tests.** `one_machine_rules_out_a_pause_only_if_the_others_are_within_f`, and `scripts/repros deep-2`.

**Cost.** None while the nodes that answer are on two machines, or the rest are within f. Otherwise an edit of something that has been edited since the last check gets 503.

**What is left.** A machine with n − f shards still hides its own pause while no other answers. It can't tell that from the others' failure, through which it must work. `a_machine_that_is_enough_alone_does_not_hide_its_own_pause` is expected to fail.
