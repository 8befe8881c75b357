# F1g: a node at the address of a holder that had lost power was taken for failed

**Found by** the simulator, in seed 12300013 of the case `real-delay`, a little after a2d5058f. It is what [F1f](F1f.md) left.

**How it showed.** A holder went silently, and a newcomer took its address and was given shards. An upload got 503 within f, naming both.

**Cause.** The gateway's old connection to that address was still open. It is dialled again for another node's call only if it has none in flight, and the upload's call for the old holder was. Until that timed out, calls for the newcomer were refused unsent.

**Fix.** It is also dialled again if its calls have had no sign of life for two beats. They go again on the new connection, once, as they do when a server has restarted.

**Test.** `it_is_reached_though_a_call_for_the_last_owner_waits_on_that_connection`. The seed was not replayed with the fix.

**Cost.** While somebody still calls an address's last owner, calls to its present owner are sent a second time if that is silent for a second.
