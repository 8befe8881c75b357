# forks-5: a paused primary woke, and a takedown ended

Found by an independent test of 5b7abb0a.

**How it showed.** A machine with the primary, a coordinator, a gateway and a node was paused, its standby was promoted, and it woke and committed the calls in its socket. One was a copy of a file that had since been taken down.

**Cause.** A name had no rival in `Dropped`, and a name ends a takedown.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row.

**Test.** `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served`.

**Cost.** See [the design](../one-history.md#what-it-costs).
