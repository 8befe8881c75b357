# tally-6: a suspended `put --to` that only changed a date replaces a later master

**Found by** an independent check of recorded histories, on 2838975a.

**How it shows.** The key has the file's bytes with another date, as after `touch` or an upload by another tool. So `put --to` only writes the date. The answer is lost, as the laptop is closed, and an editor saves the master.
Over an hour later, or after a rebuild, the command wakes, writes the draft over the master, and exits with 0. A deletion is undone likewise. `undelete` restores the master within the grace.

**The promise.** Promise 20, and s3.md, of a retry that comes so late: "A `shardtide` command fails then." This is what the fix of [audit-2](audit-2.md) has left.

**Cause.** That edit is sent `as_of` a stamp, so `Gateway::send` (`shardtide/src/api.rs`) reports its refusal as `Overtaken`, and never as too late.
`OpenDestination::save` (`transfer/destination.rs`) takes that to mean that nothing was done. It looks the key up again, finds other bytes, and overwrites them in a new call.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md). So the new one is refused too, and the command exits with 1. That page has the cost.

**Test.** [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py), and [a-suspended-put-that-only-changed-a-date-replaces-a-later-master.py](../../tests/regression/retries/a-suspended-put-that-only-changed-a-date-replaces-a-later-master.py).
