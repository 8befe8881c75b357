# B4: what a rebuild still doesn't restore

Names, holds and tokens are [fixed](recovery-6.md). **The rest breaks no promise.** `docs/ledger.md` at 6b9345b listed each of these as what a rebuild does, and the guarantee of the rebuild refers to that list.

| | why no promise is broken |
| --- | --- |
| Blobs that were stored and never certified come back. | The brief promises nothing before a certificate, and after any other answer the blob may or may not exist. It has the right bytes for its ID. Nodes can't tell it from one whose certificate was the ledger's last act. |
| Blobs that were deleted within `--delete-after` come back, by ID. | Nodes keep them for that long so that a ledger which has gone back costs no blob. Their names and holds stay deleted. Nothing promises erasure. **Repeat a takedown after a rebuild.** |
| Every blob gets the hold `(rebuilt)`. | It only keeps blobs, whose other holds may be beyond the record's reach. An admin drops it. |
| Unfinished uploads are lost. | They have no certificate. Parts are promised to last within f, with a ledger that keeps what it has committed. `put` sends them again. |
| Stripes that an older version's rebuild left with no owner stay. | They cost space, as that version said. The next rebuild lets them expire. |

**An independent check** compared each row with `docs/ledger.md` at 6b9345b and the guarantees' assumption of a ledger that keeps what it has committed, and agrees.

**Fix.** The second and third rows no longer hold: see [rebuilt-hold](rebuilt-hold.md). From version 13 the end of a grace is an outcome, `Purged`.

A replay can't drop the blob at that row, since a later one may upload it again, and the stripes that the scan has found may be that upload's. So it only marks the blob, any later hold or name clears the mark,
and those that still have it are dropped afterwards. After a fork, a purge that no attestation covers is skipped: the copy that served may have given the blob a new grace.

**What is left.** No answer waits for that row. Nodes get it with the next edit, or when they next fetch, which one or another does ten times a second in a large fleet and every 5 s in the smallest.
If the ledger is lost before that, the blob is back for one more grace, which is [an open bug](lost-purge.md). It is also back, and held, if the rebuild lacks edits, since one of those may have uploaded it again.

**Tests.** `a_blob_that_was_deleted_since_the_backup_stays_deleted` was expected to fail. `a_stale_copy_of_the_ledger_ends_no_grace` and `a_cluster_of_version_12_records_no_purge` are new.
