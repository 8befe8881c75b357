# tokens-15: a scoped token can't undo its own `rm`

**Found by** an independent test of S3 and the commands. **Fixed.**

**How it showed.** `restore` said that the blob was outside its scope.

**Cause.** Only a present hold put a blob in scope.

**Fix.** The ledger notes a scoped token's own drop, and that admits it to `restore`, and to nothing else. A rebuild forgets the note, and a token with no scope must then restore the blob.

**Test.** `test_a_scoped_token_restores_the_blob_that_it_has_dropped_and_no_other`.

**Cost.** A read and a row for each such drop.
