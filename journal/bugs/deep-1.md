# deep-1: a node that dies during a rebuild leaves a deleted blob lost, and the fleet beyond f

**Found by** an independent test of nodes that fail during a rebuild.

**How it showed.** A draft was deleted, and four nodes of ten were replaced. No change copies garbage, so its stripe was left on n − 2f shards. One node, with half of f, died after the rebuild's scan. The rebuild exited with 0, and said that the stripe would heal.
Afterwards the draft had the hold `(rebuilt)` and answered 503, `status` named it as lost, and `fsck` failed. `status` also said "6 shards too many have failed", and a change didn't take the dead node's shards away, though it was retired and there was a spare node.
If the node dies just after the rebuild, none of that happens.

**The promises.** 8 and 9: a loss is beyond f, and `status` is true. A rebuild is to be [refused](../../docs/ledger.md#if-it-refuses) if a node doesn't answer. At full size there are days between the scan of a stripe and its mending.

**Cause.** Mending dropped the error of a stripe that it couldn't read, and kept the count that the scan had found. A blob was then made of it. Rot in one of that stripe's slivers did the same, with no node down.

**Fix.** Wherever a stripe can't be mended, made anew or copied, every node is asked to read it. If one fails, so does the rebuild, and the page isn't saved. The next run either has that node, or counts again without it and finds a fragment.

If they all answer, a blob with a weak stripe that can't be read is given up like any other with a fragment, which takes `--abandon-fragments`. That goes only for one with no hold or name, in a rebuild that lacks nothing.

**Tests.** `a_node_that_dies_after_the_scan_stops_a_rebuild_that_needs_it`, `a_weak_stripe_that_has_rotted_makes_a_blob_only_if_that_is_held`, and `scripts/repros deep-1`.

**Cost.** Each stripe that stays weak is read twice more. Beyond f, a blob in its grace may be given up for a fault that would pass, though the nodes keep its fragments. Both refusals come after the ledger has been cleared, so the rebuild has to be run again before it can be served.

**What is left,** by reading. A rebuild that may lack a blob still keeps a rotten one, as in [short-spare](short-spare.md).
