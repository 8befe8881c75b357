# ledger-2: months of deletions stopped the cluster for good

**How it showed.** On PostgreSQL uploads slowed over weeks, and then everything got 503 until somebody vacuumed `deletions`.

**Cause.** Each deletion leaves a dead entry at the head of the index of blobs in grace. The table keeps its tombstones for ever, so by default it was
vacuumed only after months. Every reconcile pass stepped over those entries under the lock, once for each blob, and liveness was in the same decision.

**Fix.** What has expired is [found without the lock](../../crates/ledger/src/expiry.rs), and the transaction looks it up by its key. So a queue that is slow
to search, as when an old transaction holds the vacuum back, delays only deletions. The same goes for abandoned uploads and silent sessions.
And `deletions` is vacuumed after 100,000 dead rows.

**Tests.** `uploads_go_on_while_the_next_blob_to_delete_cannot_be_found`, `deletions_are_vacuumed_however_many_tombstones_there_are`.

**Cost.** A migration that changes no table, after which older programs refuse the ledger. Each coordinator keeps a reader's connection open.

**An independent check** looked for a blob, an upload or a session that is revived between the search and the transaction, and found that each is looked up
again under the lock.
