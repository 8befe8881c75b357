# recovery-2b: a node that missed a switch hid its unlisted successor

**Seen.** By reading. During an unfinished change, a rebuild from an old list could lack 2f shards and go on. With `--abandon-fragments` it then deleted what was certified since the switch on few shards.

**Cause.** A node that was off at the switch has a memo that names itself, and the rebuild believed it until a change had finished. Only its successor knew better.

**Fix.** Other nodes are told who the [successors](../../crates/protocol/src/memo.rs) are. A slice whose newest memo is from before the switch counts as missing if its successor isn't listed.

| option | why not |
| --- | --- |
| count every node that missed the switch as missing | tried: it refused rebuilds within f of a fleet that was stopped just after a switch (seeds 45 and 91 of b0a6426) |
| send the successors with heartbeat responses | an upload can be confirmed before any node has had one |
| **send them with a gateway's first mark of an epoch** | only what is confirmed after the switch needs a successor, and nothing is confirmed before the holders of 2f + 1 shards have them |

**Test.** `in_a_list_that_is_short_a_node_that_missed_the_switch_does_not_stand_for_its_shards`, `successors_are_on_the_nodes_before_an_upload_is_confirmed_in_their_epoch`. The first used to expect a refusal
with no sign of a successor, which only the first option gives.

**Cost.** Protocol and format: a field in `StoreMark`, the inventory and the identity file. For a weekly change of 2,000 nodes it is some tens of KB, which each mark rewrites until the change has finished.
A gateway's first upload of an epoch waits for two more syncs. A full disk may store the mark without them. A list that has none of those 2f + 1 shards is judged as before.

**An independent check** read the fix for refusals within f, and for a full disk that could no longer store marks, and found neither: an unlisted successor costs only the shards that it would hold,
and a save that fails leaves the successors out of the next. It agrees with the changed test, which still refuses the same list once a successor may have anything.
