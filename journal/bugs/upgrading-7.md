# upgrading-7: a second rebuild, from a better backup, dropped tokens that worked

**Found by** an independent test of upgrading.

**Seen.** A rebuild with no backup dropped the tokens from before its record. The backup turned up, and a rebuild from that dropped a later token too, and said that it had every edit.

**Cause.** It dropped all the backup's tokens, and replayed only the grants that follow the backup.

**Fix.** The first rebuild's row lists the tokens that it has left, and a replay of it drops only the others. A first fix looked for their grants in the backup's own rows, which lack those that are a month older.

**Test.** `a_token_that_was_made_after_one_rebuilds_gap_outlasts_the_next_from_a_better_backup`. Its script needs 6b9345b's program in `$OLD_SHARDTIDE`.

**Cost.** A field in `Row`.
