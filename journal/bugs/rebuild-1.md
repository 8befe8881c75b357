# rebuild-1: after a failover, reads went to the old primary

**Found by** an independent test of the rebuild and of failovers.

**Seen.** Deleted blobs were served, `fsck` passed blobs unseen, and listings and changes stopped.

**Cause.** Only the transactions' connection compared timelines. Any other took the first server that called itself the primary.

**Fix.** [Readers](../../crates/ledger/src/reader.rs) go to the server that transactions go to, and only if it has the coordinator's newest commit. No other cluster's ledger has that, and no deposed primary.
A start or a rebuild asks every server, and [takes](../../crates/ledger/src/primary.rs) the one with a committee, the latest rebuild and the highest timeline. No timeline is stored, since a restore lowers it: transactions may try an older server, and reads follow once one has committed.

**Test.** `neither_a_start_nor_a_read_goes_to_a_deposed_primary`.

**Cost.** Two more statements for each new connection. A start waits up to a second for servers that are silent.
