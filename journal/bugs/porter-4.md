# porter-4: after a rebuild, `status` has nothing to go while shards are rebuilt

Wrong, and harmless to data. **Found by** an independent test of the operator's tools.

**How it shows.** `ledger rebuild` leaves a node out. For as long as its shards are being rebuilt, `status` says "0 B to go", and the change's record has a `rebuild_bytes` of 0. The margin and the time left are right.

**The promise.** 9: `status` is true.

**Cause.** The rebuild gives a missing slice to some node, as `Lacking` with no previous holder. `Fleet::forecast` counts no work for a slice that doesn't move and that no previous holder owes. `Coordinator::progress` caps what is left at that total.

**Fix.** The rebuild adds those slices to its change's `rebuild_bytes`. Other plans are as they were, since there a holder that is lacking may have missed only one write. It costs nothing.

**Test.** [The script](../../tests/regression/rebuild/after-a-rebuild-status-has-nothing-to-go-while-shards-are-rebuilt.py), which CI runs.
