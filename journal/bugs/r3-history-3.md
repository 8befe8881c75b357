# r3-history-3: a put that got 503 blocked a rebuild days later, and replaced a master with nothing

Found by an independent test of 5b7abb0a.

**How it showed.** A stale put's slivers were deleted as garbage. A later catch-up and scan both asked for its blob.

**Cause.** An unconfirmed edit was skipped only if its key had a confirmed one.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. That holds for a copy that has been idle too.

**Test.** `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served`.

**Cost.** See [the design](../one-history.md#what-it-costs).
