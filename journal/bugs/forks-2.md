# forks-2: a stale copy's purge made a catch-up drop a master that was uploaded again

Found by an independent test of 5b7abb0a.

**How it showed.** Both copies purged a blob, and the one that served got it again. After a restore the key had the backup's stripes, which were deleted.

**Cause.** `judge` overruled the purge, but `Copies` never looked at the verdicts.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. In what is still merged, `Copies` passes over a purge that is overruled.

**Test.** `a_stale_purge_takes_no_blob_that_is_in_its_grace`.

**Cost.** See [the design](../one-history.md#what-it-costs).
