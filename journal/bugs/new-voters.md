# new-voters: edits get 503 for 3 s after a change that replaces the fleet

**Found by** CI, in `judged::changes::the_whole_fleet_is_replaced`. It came with the fix of [commit-2](commit-2.md): a807bacb doesn't have it.

**How it showed.** A copy got 503 after 0.6 s, with no fault but the change. Its client had just put the source. With one client that puts a key twice after each switch, 6417779f refused puts in two changes of three, and a807bacb and the fix in none.

**The promise.** Nothing is refused while only nodes fail, within f.

**Cause.** A gateway asked only mark replicas for their dates. If a switch replaced nearly all of those between two checks, no date could be compared with an earlier one. Such a vote rightly counts as a possible pause. So for 3 s every edit went by the last stamp before it, and was refused if its key or source had been written since. A busy gateway checks so often that it usually met the new nodes in time.

**Fix.** Five of the nine seats go to nodes that can already vote, even if they have lost their shards. The others go to any member that isn't leaving, so new nodes can vote before the switch. What a vote means has not changed.

**Test.** `a_fleet_that_is_replaced_always_has_voters`, in [pause_vote.rs](../../crates/client/src/time/pause_vote.rs), and `no_write_is_refused_when_every_node_is_replaced`.

**Cost.** None: nine nodes are asked, as before.

## The other refusals that a807bacb doesn't have

By reading. None takes only a change of the fleet.

| an edit gets 503 if | what is done |
| --- | --- |
| a like put or delete with its token and value passed it in a versioned bucket, and it took over 1 s | only if its own line or clock is slow ([r2-again-4](r2-again-4.md)). A busy cluster used to be enough |
| it replaces an object whose tags or locks were changed meanwhile | it begins again for 8 s. After that, or with `Shardtide-Since`, its next try [goes first](r2-again-7.md) |
| it removes a version that was changed meanwhile, or undoes a file that `put` has just found saved | it begins again for 8 s |
| it has been on its way for 3.2 s, and a write of its key was refused meanwhile | the same |
| it is an earlier try, or a proxy's copy, of a call that was refused or had a condition | meant ([record-5](record-5.md), [record-6](record-6.md)) |
| it looks like a late try, and its answer would not be true | meant ([undo-14](undo-14.md)) |
| fewer than two machines give their dates within 2 s, and its key was written since they last did | meant ([commit-2](commit-2.md)) |
| the nodes can't store its attestation within 10 s | meant. The round before it has the same limit |

A copy onto itself is refused less often than before, since it reads its source again. Beside a writer and three more such copies, 9 of 355 were refused, against 107 of 866. One that succeeds took 0.48 s and not 0.28, and a read of that key 0.19 s and not 0.07. No put starved. That is one run of 6417779f and of a807bacb, side by side on a busy machine.
