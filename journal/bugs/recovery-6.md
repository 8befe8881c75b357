# recovery-6: after a restore, S3 names and tokens are as in the backup

**Open.**

**How it shows.** After a restore and `ledger rebuild`, an object that was answered 200 since the backup gets 404, an overwritten key gives its old bytes with 200, and a revoked
token works again. The blobs come back, by ID. With a nightly backup the archive could lose the names of 576,000 masters, and nothing lists them.

**Cause.** Names, holds and tokens are only in the ledger. The nodes have nothing from which a rebuild could bring them back.

**A fix to try.** Send each such edit with the high-water mark that already follows it. Nodes keep some weeks of them, and a rebuild replays those that are newer than the backup.

**Test.** `names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore`, with an expected failure for each of the three harms.
