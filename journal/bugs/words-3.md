# words-3: `fsck ID` says that a certified blob was never certified, on a restored ledger (open)

**Found by** an independent test of the promises' wording.

**It takes.** A ledger that is restored from a backup, with the coordinators and a gateway up before the nodes. That is when an operator asks what has survived.

**Trigger.** Back the ledger up. Put a blob, and make a bucket. Stop everything, restore the backup, and start the coordinator and the gateway. Run `fsck ID`, or `fsck s3://BUCKET`.

**Seen.** `stat` and `fixity` exit with 75. `fsck ID` exits with 3, "no such blob has been certified", `fsck s3://reels` with 3, "there is no such bucket", and `POST /v1/fsck` gets 404.

**Cause.** crates/gateway/src/fsck.rs, `start`, uses `relay`, which is "for what is no denial". crates/coordinator/src/fsck/mod.rs, `start_fsck`, uses `ledger.transact` and not `prove`, and `start` passes on the denials of `size_of` and `require_bucket`.

**The same mistake.** By reading, a 410 for a blob that was revived after the backup. Nor does the job's own list of blobs (`Worker::list`) wait for the nodes to vouch.

**Why it is open.** No fix has been tried yet. Suggested, from reading: use `prove`, and on a denial ask again with the nodes' marks, as `Client::decide` does.

**Test.** `scripts/repros words-3` runs [its script](../../repros/words/fsck-denies-a-certified-blob-on-a-restored-ledger.py), which is expected to show the bug.
