# suspect-8: parts that were copied before a takedown ended it

**Found by** an independent test of 0.3.0.

**How it showed.** An editor completed a copy in parts after its source had been taken down, having sent no byte. Everybody could read the file again.

**Cause.** The ledger asked about a takedown only if a commit had no stripes.

**Fix.** It also asks when an upload in parts is completed, and answers 403 if any part was copied. The suggested flag, `is_of_copied_parts`, says that *all* were, so one uploaded byte would have passed it.

**Cost.** One more prefetched read in a completion.

**Test.** `an_upload_with_a_part_that_was_copied_before_a_takedown_does_not_end_it`.
