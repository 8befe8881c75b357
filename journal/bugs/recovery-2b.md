# recovery-2b: a node that missed a switch hides its unlisted successor (open)

**How it shows.** During an unfinished change, a rebuild from an old list can lack 2f shards and go on. With `--abandon-fragments` it then deletes what was certified since the switch on few shards. Found by reading.

**Cause.** A node that was off at the switch has a memo that names itself, and the rebuild believes it until a change has finished.

**Tried.** Counting such nodes as missing wherever any other shard is. That refused rebuilds within f of a fleet that was stopped just after a switch (seeds 45 and 91 of b0a6426), so it was undone.
The nodes that have heard of the switch need to say who else is in the new committee.

**Test.** `in_a_list_that_is_short_a_node_that_missed_the_switch_does_not_stand_for_its_shards`, which is expected to fail.
