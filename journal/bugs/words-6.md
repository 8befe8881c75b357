# words-6: with over 2f shards dead, `status` names no lost blob, and `ShardtideDataLost` never fires (open)

**Found by** an independent test of the promises' wording.

**It takes.** Three nodes of ten that die and stay dead, which is the plainest way to lose blobs.

**Trigger.** Kill three nodes of ten, and erase their disks. Wait 90 s, which is 30 times dead-after, with automatic changes on.

**Seen.** `fsck` finds every blob unreadable, and `/health` has 700 shards of the 800 needed. `status` has no `Lost` line, `lost_blobs` is empty and `shardtide_lost_stripes` is 0. By docs/operating.md a negative margin alone is "not yet a loss", and the console says "At risk". It is the same with frozen nodes, and with dead disks.

**Cause.** crates/coordinator/src/status.rs, `lost_stripes`, has only what a *healing* node reports. No survivor lacks anything, and past 2f no change starts by itself, so nobody ever heals until an operator supersedes.

**Why it is open.** No fix has been tried yet. Suggested, from reading: when `Fleet::sure_shards` of a volume that has stripes is under n − 2f, say that its blobs can't be read, name some, and raise the metric.

**Test.** `scripts/repros words-6` runs [its script](../../repros/words/status-names-no-blob-while-over-2f-shards-are-dead.py), which is expected to show the bug.
