# sqlite-lock: a busy coordinator kept the others from SQLite's lock

**How it showed.** On a slow disk one of two coordinators got `database is locked`, and was called dead. And in seed 207 of the simulator's `busy-ledger` case, on 5f49548, load alone made two nodes dead.

**Cause.** The lock has no queue. A busy coordinator took it again within a fraction of a millisecond, and a waiter tried only ten times a second. Heartbeats that the waiter had taken didn't reach the ledger meanwhile.

**Fix.** A waiter [tries every 2 ms](../../crates/ledger/src/connection.rs), and a coordinator [pauses for 4 ms](../../crates/ledger/src/sequencer.rs) after each 100 ms of transactions. A queue on a second lock would be fairer, but a frozen process could keep that one too.

A coordinator can still fall behind in its own queue, and then sends its nodes to the next, which may do the same. Two such in turn took most of dead-after. So a heartbeat that has had to
move on now [goes to every coordinator](../../crates/wire/src/any_of.rs), and whichever next diagnoses the node has heard it.

**Tests.** `a_coordinator_that_is_never_idle_does_not_keep_another_from_the_lock`, which used to get `database is locked`, and `a_caller_that_has_had_to_move_on_tells_every_server`.

Seed 207 can't be replayed on other code, so the longest time for which the ledger had no word of a well node was measured in each run of `busy-ledger`, where 2 s makes it dead. It was 1.05 to 1.68 s in six seeds before, and 0.65 to 1.30 s in 46 with the turns at the lock alone. Those runs are shorter too, as their changes finish sooner.

**Cost.** On SQLite only: a saturated coordinator is idle for about a twentieth of the time, and a waiting one makes up to 500 tries a second. On any ledger, a node that changes coordinators sends one heartbeat to each of the rest.

**An independent check** read the turns against a frozen or killed coordinator, and found nothing. Neither the pause nor a waiter holds anything, and a frozen writer is still [ended](recovery-10.md) before a waiter gives up.
A later stall with `database is locked` was [the disk's](D4.md#a-stall-of-17-s-with-database-is-locked).
