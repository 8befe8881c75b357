# store-13: a heartbeat waited for the disk

**Seen.** By reading. Heartbeats, metrics and the garbage collector asked the file system for its free space on the node's own task, and a heartbeat did so under the node's lock.
On a file system where that call can hang, as over a network, the whole node would have stopped with it.

**Fix.** Another thread measures it four times a second, and after each step of deletion. All three use that figure.

**Test.** `a_heartbeat_learns_the_free_space_without_waiting_for_the_disk`.

**Cost.** The figure is up to 0.25 s old.

**An independent check,** by reading, found no harm in the older figure. It is measured again after each removal, so a node skips the delay for no longer than it is low on space.
