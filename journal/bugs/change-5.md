# change-5: repair on the grid deadlocked

**How it showed.** One node of eleven died in a cluster of 4,000 small blobs. The others took its shards, and then stored nothing more.

**Cause.** A server stops reading a connection that has 1,024 calls open. Nodes that were each other's survivors filled their connections with `AddUp`, each of which waited for a `FetchForDecode` that was queued behind the other node's `AddUp`s. The server's budget of bytes, which all connections share, allowed the same cycle.

**Fix.** `AddUp` and `Decode` are the only calls that a node answers by calling other nodes. They now have connections of their own, and a budget of their own at the server (`Router::relayed`).
What they wait for is answered by one node alone, as are all of Red Stuff's calls, so there is no cycle. A coordinator calls nodes while it answers a `Join`, but with a timeout, and on another connection.

**Test.** `a_node_that_waits_for_thousands_of_sums_still_makes_sums_for_others`; `calls_that_wait_for_other_servers_leave_memory_for_the_calls_that_those_make`.

**Cost.** On the grid, a second connection from a holder to each survivor that it uses. A node's bound on the bytes of calls in hand is twice 256 MiB, though real requests for sums come nowhere near that.

**What is left.** On four busy cores the repair of those 4,000 blobs took about 30 s, of a bound of 15 s. The bound counts only bytes, and each small blob takes a call to each survivor.
Joining such calls, up to 64 sums, was tried. It showed no gain on a machine that was busier still, where some survivors failed their sums, and was left out.

**An independent check** traced each call that a handler makes, and found no other cycle: `Deliver` and `FetchForDecode` are answered by one node alone. What was left is [change-5b](change-5b.md).
