# rebuild-6: a rebuild brought back blobs that were deleted long ago

**Found by** an independent test of the ledger's failover, backups and rebuild; restore-8 by one of its restore.

**How it showed.** One long-dead node had enough of small blobs to give them all. A first rebuild's spare copy did the same for a second (restore-8). The backup had those blobs as deleted.

**Cause.** Every blob that could be put together was recorded, and that removed its tombstone.

**Fix.** A blob stays deleted if the backup has its tombstone, the record is whole, and no later row holds or names it. The rebuild names each, and keeps its stripes as spares.

**Test.** `a_blob_that_the_backup_has_as_deleted_comes_back_only_for_a_later_edit`.

**Cost.** It caused [upgrading-1](upgrading-1.md).
