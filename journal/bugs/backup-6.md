# backup-6: a second rebuild enabled the lifecycle rules again

Found by an independent test of the backups, rebuilds and upgrades.

**How it showed.** A legal hold was lost with three nodes of five, so the rebuild disabled the rules. A later one from the same backup left them enabled, and said that it had every edit.

**Cause.** Edits that are missing from the record's end leave no gap, and no row said that the rules had been disabled.

**Fix.** Such a rebuild marks its last row. A later one disables the rules at that place in the replay, so that a rule which was enabled afterwards stays so, and reports the loss. To fake a gap instead would ask for `--abandon-edits` even once the disks were back.

**Test.** `a_second_rebuild_enables_no_rule_that_the_first_has_disabled`.

**Cost.** A new field in the record's rows. Nothing shows whether the missing edits have all been found since, so the rules stay disabled even then.
