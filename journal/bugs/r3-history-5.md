# r3-history-5: a catch-up made a token an admin, after its role was set back with exit 0

Found by an independent test of 5b7abb0a.

**How it showed.** An edit to `admin` got 503. Setting the old role changed nothing on the ledger that served, and after a restore the stale edit stood.

**Cause.** An answer that changed nothing left no row, and so no rival.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row.

**Test.** `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served`.

**Cost.** See [the design](../one-history.md#what-it-costs).
