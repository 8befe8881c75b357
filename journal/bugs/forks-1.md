# forks-1: a paused primary woke, and a blob that had its certificate was lost

Found by an independent test of 5b7abb0a.

**How it showed.** A machine with the primary, a coordinator, a gateway and a node was paused, its standby was promoted, and it woke and committed the calls in its socket. The catch-up gave a blob the stripes of the stale upload, which the nodes had deleted.

**Cause.** `Fate::after` took any row that saved a blob, and one node's word was enough to describe it.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. If neither branch is attested, the ledger's copy gives way only to one that n − f shards have.

**Test.** `the_remains_of_a_stale_upload_never_replace_a_blobs_copy`.

**Cost.** See [the design](../one-history.md#what-it-costs).
