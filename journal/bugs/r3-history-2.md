# r3-history-2: a catch-up carried out an old DELETE, and no follower of the events was told

Found by an independent test of 5b7abb0a.

**How it showed.** A DELETE got 503, and the master went on being served. After a restore it got 404.

**Cause.** The stale row had no rival, and its event kept its old cursor.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row.

**Test.** `after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served`.

**Cost.** See [the design](../one-history.md#what-it-costs).
