# words-4: `fsck` of a bucket or of IDs said "0 unreadable" of blobs on dead disks

**Found by** an independent test of the promises' wording.

**How it showed.** Three disks of ten fail every read. Run `fsck`, `fsck s3://reels` and `fsck ID`. `GET` gets 503. `fsck` says 1 unreadable. The other two say "1 degraded, 0 unreadable", also after the nodes have been replaced and `status` names the blob as lost. So whoever asks which objects of a bucket to upload again is told none.

**Cause,** as the code then was. crates/node/src/scrub/mod.rs, `Node::check`, puts a refused read into `incomplete`, but takes `no_primary` from the index, which rightly still has the sliver. It drops `Step::refused`. Only `no_primary` decides `unreadable`, in crates/coordinator/src/fsck/damage.rs. The whole `fsck` is right only because its scrub fails.

**Fix.** A sliver whose read is refused counts as absent, and its node as unchecked. A node whose reads fail answers nothing from memory.

**Test.** `a_blob_on_disks_that_refuse_their_reads_is_unreadable_in_every_scope`, and `scripts/repros words-4`.

**Cost.** None.
