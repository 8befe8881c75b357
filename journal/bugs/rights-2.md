# rights-2: `reads` of a key shows no download, if the key was edited soon after

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** An editor fetches three masters with `shardtide get`. Within 30 s he deletes one, overwrites one and moves one. `reads` of their folder prints nothing, and no `GAP`. Unlike in [ten-names](ten-names.md), each blob has one name.

**Cause.** `get` reads by ID. The blob's names are looked up only when the batch of reads is saved, and only among its current and noncurrent versions (ledger/src/reads.rs).

**A fix, untried.** Have `get` send the name and version that it has looked up, for the gateway to check. For other reads by ID, search the hidden versions too.

**Test.** [A script](../../tests/regression/events/a-download-is-missing-from-the-reads-of-its-key.py), which is expected to show it.
