# deep-1: a node that dies during a rebuild leaves a deleted blob lost, and the fleet beyond f

**Found by** an independent test of nodes that fail during a rebuild. It is open.

**How it showed.** A draft was deleted, and four nodes of ten were replaced. No change copies garbage, so its stripe was left on n − 2f shards. One node, with half of f, died after the rebuild's scan. The rebuild exited with 0, and said that the stripe would heal.
Afterwards the draft had the hold `(rebuilt)` and answered 503, `status` named it as lost, and `fsck` failed. `status` also said "6 shards too many have failed", and a change didn't take the dead node's shards away, though it was retired and there was a spare node.
If the node dies just after the rebuild, none of that happens.

**The promises.** 8 and 9: a loss is beyond f, and `status` is true. A rebuild is to be [refused](../../docs/ledger.md#if-it-refuses) if a node doesn't answer. At full size there are days between the scan of a stripe and its mending.

**Cause.** `strengthen`, in `crates/recovery/src/mend.rs`, drops the error of a stripe that it can't read, and keeps the count that the scan found. `assemble` then makes a blob of it. The fix of [short-spare](short-spare.md) covers only stripes that no blob takes.

**Suggested fix.** If a weak stripe can't be read, ask its nodes again, and fail if one doesn't answer. The next run leaves that node out, and finds a fragment.

**Test.** [The script](../../tests/regression/rebuild/a-node-that-dies-after-the-scan-leaves-a-deleted-blob-lost.py).
