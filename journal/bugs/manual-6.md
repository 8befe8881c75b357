# manual-6: a rebuild that had been interrupted went on without edits that could be read again

**Found by** an independent test of the operator's procedures.

**Seen.** A run with `--abandon-edits` was interrupted, and the storage was mended. The next had no flag, and exited with 0 without those edits. It is what the fix of [again-1](again-1.md) left.

**Cause.** Only a run that had been refused collected the edits again.

**Fix.** Every run does that if the last lacked any, at whatever stage. If the nodes give more rows, it checks the record anew and goes back to the scan.

**Test.** `a_run_that_was_killed_goes_on_with_the_edits_that_can_be_read_again_and_every_token`.

**Cost.** Such a run receives the whole record again. With no backup that is every run of a cluster that is over a month old.
