# forks-3: a rebuild skipped a stale edit of a group, and left the group with no rights

Found by an independent test of 5b7abb0a.

**How it showed.** A narrowing got 503, and the admin widened the group instead. After a restore its members got 403.

**Cause.** A narrowing is a revocation of the old revision and a new grant. Only the second had a rival.

**Fix.** [One history](../one-history.md): a row that is apart from an attested one is dropped as the record is collected, and every run of the ledger gets an attested row. A dead row's revocation counts only if it is not of a current revision.

**Test.** `a_stale_copy_revokes_a_token_for_good_but_takes_no_right_from_a_group`.

**Cost.** See [the design](../one-history.md#what-it-costs).
