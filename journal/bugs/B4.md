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

**Test.** `a_blob_that_was_deleted_since_the_backup_stays_deleted` is expected to fail.
