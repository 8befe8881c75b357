# core-3: after small blobs have been deleted, a fleet that is 77% full shows 3%, fills to 94%, and can't replace a dead node (open)

**Found by** an independent test of the core.

**It takes.** Plain use: blobs of unlike sizes, and the default `--delete-after`.

**Trigger.** Eleven nodes. Upload 600 blobs of 2 KB, and delete them. Then upload blobs of 12 MB, one every 5 s near the mark, and delete none.

**Seen.** With 324 MB live, `status` shows a fill of 3% and no warning, where the control shows 77%. A node calls 67.7 MB of its 70.7 condemned, though under 1 MB is. Uploads go on until the nodes have under 10% free and delete the small blobs, and the fill jumps to 94%. A node then dies, and `retire` says "the fleet can't do without those nodes".

**Cause.** crates/node/src/gc/mod.rs, `GarbageCollector::scan`, takes the condemned share of a slice's *stripes* for its share of *bytes*. `Space::fill` (protocol/src/space.rs) subtracts that, and the mark of 80%, the warning and the alert all go by it. With three days' delay the error lasts, and any steady churn of small objects keeps it up.

**The same mistake.** core-4 is the other direction. `condemned_bytes` in `status` and `nodes`. `sliver_bytes` in scrub/read_back.rs, `list_unread`, is also an average over garbage.

**Why it is open.** No fix has been tried yet. Suggested, from reading: the ledger has each volume's live bytes exactly (`slice_bytes`), so work out what a node must keep from those and its held and kept slices. Or add up the condemned stripes' own lengths.

**Test.** `scripts/repros core-3` runs [its script](../../repros/core/deleting-small-blobs-lets-uploads-past-the-full-mark.py), which is expected to show the bug.
