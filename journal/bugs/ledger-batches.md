# Hundreds of batch deletions held uploads up

**How it showed.** On SQLite, with 550 batch deletions at once, uploads waited for 31 s or got 503.

**Cause.** Every transaction prefetched for all 512 waiting decisions, at 100 keys each, and then decided only 50 ms of them. And uploads queued behind them all.

**Fix.** A group has at most 4,096 prefetches. A coordinator lets four batch deletions at a time into the ledger's queue.

**Test.** `an_edit_passes_hundreds_of_batch_deletions`, on both databases.

**Cost.** A coordinator deletes at most 400 keys in a transaction, and refuses a batch while 512 are waiting. Gateways try those again for 15 s.
