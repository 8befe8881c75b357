# words-6: with over 2f shards dead, `status` named no lost blob, and `ShardtideDataLost` never fired

**Found by** an independent test of the promises' wording.

**How it showed.** Kill three nodes of ten, and erase their disks. Wait 90 s, which is 30 times dead-after, with automatic changes on. `fsck` finds every blob unreadable, and `/health` has 700 shards of the 800 needed. `status` has no `Lost` line, `lost_blobs` is empty and `shardtide_lost_stripes` is 0. By docs/operating.md a negative margin alone is "not yet a loss", and the console says "At risk". It is the same with frozen nodes, and with dead disks.

**Cause,** as the code then was. crates/coordinator/src/status.rs, `lost_stripes`, has only what a *healing* node reports. No survivor lacks anything, and past 2f no change starts by itself, so nobody ever heals until an operator supersedes.

**Fix.** [`losses.rs`](../../crates/coordinator/src/losses.rs) also goes by the fleet's health. A stripe is out of reach if over 2f of its shards are only on nodes that can't be read, which in a change depends on its epoch. `status` names some such blobs, and the metric counts them, and those that a rebuild has given up.

**Test.** `status_names_a_blob_whose_nodes_are_dead`, and `scripts/repros words-6`. The script no longer restarts its coordinator with another `--auto-epoch`, which was ignored and is now refused ([patch](../patches/words-6.patch)).

**Cost.** Reads of the ledger, beyond 2f only.
