# front-4: a suspended `put --to` of a saved draft replaces a later master

**Found by** an independent test of the fix of [audit-2](audit-2.md).

**How it shows.** As audit-2, if the key had the draft's bytes already, with another date or none. That is so of a file that came through S3, or has been touched. The command sets the date, and the answer is lost. An editor saves the master. Two hours later, or after a rebuild, the command writes the draft over it and exits with 0. It undoes a deletion likewise, also if the file is over 24 MB.

**Promise.** 20, and [s3.md](../../docs/s3.md#requests-that-are-held-up): "A `shardtide` command fails then."

**Cause.** That edit has `as_of`, so `Gateway::send` (`shardtide/src/api.rs`) calls the retry's refusal `Overtaken`, and not `TOO_LATE`. `OpenDestination::save` (`transfer/destination.rs`) takes that to mean that nothing was done. It looks the key up again, and starts a new put with a fresh stamp.

**Fix.** All the requests for one file have [one ID and one first stamp](../one-call-for-a-file.md). So the new one is refused too, and the command exits with 1. That page has the cost.

**Test.** [across_a_rebuild.py](../../crates/shardtide/tests/s3/across_a_rebuild.py), and [the script](../../tests/regression/retries/a-suspended-put-of-a-saved-draft-replaces-a-later-master.py).
