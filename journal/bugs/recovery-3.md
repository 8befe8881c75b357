# recovery-3: old heartbeats vouched for a restored ledger

**Seen.** After a restore, with no node running, a frozen coordinator thawed and read the heartbeats in its sockets. A certified blob then got 404.

**Cause.** The rollback check went by when a heartbeat was read, which doesn't show when it was sent.

**Fix.** A node has vouched only if its heartbeat names a commit that was made on this instance. Joins don't count.

**Test.** `joins_and_heartbeats_from_before_the_restore_vouch_for_nothing`. The tests' stand-ins for nodes now send a heartbeat after they join.

**Cost.** One more heartbeat from each node after a coordinator's start or a failover. It is sent at once, so the wait is about the same.

**An independent check** tried heartbeats that are refused and checked later, a node whose number is used again, and a backup's own record of who has vouched. None vouches for a new instance. The test fails if a heartbeat counts whatever commit it names.
