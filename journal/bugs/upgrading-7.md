# upgrading-7: a second rebuild, from a better backup, dropped tokens that worked

**Found by** an independent test of upgrading.

**Seen.** A rebuild with no backup dropped the tokens from before its record. The backup turned up, and a rebuild from that dropped a later token too, and said that it had every edit.

**Cause.** It dropped all the backup's tokens, and replayed only the grants that follow the backup.

**Fix.** It keeps those of the backup's tokens whose grants, in the backup's own rows, follow the gap.

**Test.** `a_token_that_was_made_after_one_rebuilds_gap_outlasts_the_next_from_a_better_backup`. Its script needs 6b9345b's program in `$OLD_SHARDTIDE`.

**Cost.** None.
