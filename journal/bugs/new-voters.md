# new-voters: edits get 503 for 3 s after a change that replaces the fleet

**Found by** CI, in `judged::changes::the_whole_fleet_is_replaced`. It came with the fix of [commit-2](commit-2.md): a807bacb doesn't have it.

**How it showed.** A copy got 503 after 0.6 s, with no fault but the change. Its client had just put the source. With one client that puts a key twice after each switch, 6417779f refused puts in two changes of three, and a807bacb and the fix in none.

**The promise.** Nothing is refused while only nodes fail, within f.

**Cause.** A gateway asked only mark replicas for their dates. If a switch replaced nearly all of those between two checks, no date could be compared with an earlier one. Such a vote rightly counts as a possible pause. So for 3 s every edit went by the last stamp before it, and was refused if its key or source had been written since. A busy gateway checks so often that it usually met the new nodes in time.

**Fix.** Five of the nine seats go to nodes that can already vote, even if they have lost their shards. The others go to any member that isn't leaving, so new nodes can vote before the switch. What a vote means has not changed.

**Test.** `a_fleet_that_is_replaced_always_has_voters`, in [pause_vote.rs](../../crates/client/src/pause_vote.rs), and `no_write_is_refused_when_every_node_is_replaced`.

**Cost.** None: nine nodes are asked, as before.
