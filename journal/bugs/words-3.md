# words-3: `fsck ID` said that a certified blob was never certified, on a restored ledger

**Found by** an independent test of the promises' wording.

**How it showed.** Back the ledger up. Put a blob, and make a bucket. Stop everything, restore the backup, and start the coordinator and the gateway. Run `fsck ID`, or `fsck s3://BUCKET`. `stat` and `fixity` exit with 75. `fsck ID` exits with 3, "no such blob has been certified", `fsck s3://reels` with 3, "there is no such bucket", and `POST /v1/fsck` gets 404.

**Cause,** as the code then was. crates/gateway/src/fsck.rs, `start`, uses `relay`, which is "for what is no denial". crates/coordinator/src/fsck/mod.rs, `start_fsck`, uses `ledger.transact` and not `prove`, and `start` passes on the denials of `size_of` and `require_bucket`.

**The same mistake.** By reading, a 410 for a blob that was revived after the backup. Nor does the job's own list of blobs (`Worker::list`) wait for the nodes to vouch.

**Fix.** A gateway passes on a denial of a job's scope, or a job that has passed, only once the nodes have vouched for the ledger, [unless it is of some nodes](plan-6.md). A coordinator finishes such a job only after its rollback check. A job that finds damage needs neither, since it is wanted most when too few nodes are up.

**Test.** `a_ledger_restored_while_everything_is_down_is_noticed`, and `scripts/repros words-3`.

**Cost.** One round to the nodes.
