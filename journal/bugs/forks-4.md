# forks-4: a paused primary woke, and the whole cluster stopped until it was scanned

Found by an independent test of 5b7abb0a.

**How it showed.** A machine with the primary, a coordinator, a gateway and a node was paused, its standby was promoted, and it woke and committed the calls in its socket. One was the completion of an upload in parts, which the other copy had made too.

**Cause.** Both completions had the same parts, and `enter_blobs` took that for a number that was used twice.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row.

**Test.** `the_remains_of_a_stale_upload_never_replace_a_blobs_copy`.

**Cost.** See [the design](../one-history.md#what-it-costs).
