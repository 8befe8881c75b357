# words-4: `fsck` of a bucket or of IDs says "0 unreadable" of blobs on dead disks (open)

**Found by** an independent test of the promises' wording.

**It takes.** Disks with over 2f shards that fail their reads.

**Trigger.** Three disks of ten fail every read. Run `fsck`, `fsck s3://reels` and `fsck ID`.

**Seen.** `GET` gets 503. `fsck` says 1 unreadable. The other two say "1 degraded, 0 unreadable", also after the nodes have been replaced and `status` names the blob as lost. So whoever asks which objects of a bucket to upload again is told none.

**Cause.** crates/node/src/scrub/mod.rs, `Node::check`, puts a refused read into `incomplete`, but takes `no_primary` from the index, which rightly still has the sliver. It drops `Step::refused`. Only `no_primary` decides `unreadable`, in crates/coordinator/src/fsck/damage.rs. The whole `fsck` is right only because its scrub fails.

**Why it is open.** No fix has been tried yet. Suggested, from reading: add the flawed stripes of a step that was refused to `no_primary`, or fail the call as `Node::scrub` does.

**Test.** `scripts/repros words-4` runs [its script](../../repros/words/fsck-of-a-bucket-finds-nothing-unreadable-on-dead-disks.py), which is expected to show the bug.
