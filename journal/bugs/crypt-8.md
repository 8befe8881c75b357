# crypt-8: a catch-up gave a sound blob the remains of a stale ledger's upload

Found by an independent test of 5b7abb0a.

**How it showed.** A plain blob was sent again through a stale ledger, with 503. After a change and a restore, it had those stripes, which nobody had handed on.

**Cause.** An encrypted upload replaces a plain copy, and that row stood though nothing attested it.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. If neither branch is attested, the ledger's copy gives way only to one that n − f shards have.

**Test.** `the_remains_of_a_stale_upload_never_replace_a_blobs_copy`.

**Cost.** See [the design](../one-history.md#what-it-costs).
