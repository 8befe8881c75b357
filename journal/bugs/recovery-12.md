# recovery-12: a listing that met a restore lacked objects

**Seen.** An S3 listing that ran during `pg_restore` got 200, without an object that had been saved before it began.

**Cause.** A listing is read without the lock, and the reader checked the commit number only before it read.

**Fix.** It checks before and after, on the same connection, that the ledger lists that very commit.

**Test.** `a_listing_that_meets_a_restore_fails`.

**Cost.** One more lookup for each page.

**An independent check** found that the lists of blobs, keys, uploads and parts all read through that check, and that the test fails without its second half. Lists of parts [skipped the nodes' round](recovery-8.md).
