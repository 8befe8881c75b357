# crypt-9: a catch-up did the same to a blob that was sent to both copies of the ledger

Found by an independent test of 5b7abb0a.

**How it showed.** The stale copy saved a blob as new, after the backup of the one that served. The catch-up replaced the backup's stripes with its remains.

**Cause.** The true row was before the backup, so the stale one met no other.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. If neither branch is attested, the ledger's copy gives way only to one that n − f shards have.

**Test.** `the_remains_of_a_stale_upload_never_replace_a_blobs_copy`.

**Cost.** See [the design](../one-history.md#what-it-costs).
