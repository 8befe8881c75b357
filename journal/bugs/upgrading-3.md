# upgrading-3: after a gap in the edits, a rebuild called deleted blobs lost, and didn't say why

**Found by** an independent test of upgrading.

**Seen.** A healthy fleet was rebuilt from a backup of 6b9345b, with `--abandon-edits`. Each blob that had been deleted or overwritten since needed `--abandon-blobs`, was then listed as lost, and had the listings of its bucket answer 503.
`status` advised `rm --all`, which removes no name.

**Cause.** The backup has the blob's name, the edit that removed it is in the gap, and the nodes have nothing of it.

**No rebuild can tell** that from a blob that was lost with its name intact: the backup, the record and the disks are the same in both. To take it for deleted would deny a lost blob, and would let the check of the list alone stand
between an operator and a loss again. So it still refuses, and such a name answers 503 until it is deleted or written again.

**Fix.** The refusal and the documents say that such blobs are among those that it names, and `status` says to delete their names too.

**Test.** `after_a_gap_the_refusal_says_that_a_missing_blob_may_have_been_deleted`.

**Closed** by [snapshots of the catalog](../catalog-snapshots.md): a backup that the record doesn't reach is no longer the base, so within f there is no gap. `a_backup_that_is_too_old_loses_no_edit_and_has_no_deleted_blob_called_lost` takes the place of the test that was expected to fail.

`--abandon-edits` also lived on in the progress of a run that was then refused for something else. The next run now needs it again.
