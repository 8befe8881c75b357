# recovery-6b: a second rebuild from one backup brought back a deleted bucket

**Seen.** By reading, and then in a test. A rebuild pruned the names of lost blobs, and their bucket was deleted. After another rebuild from the same backup it was there again, empty.

**Cause.** The [record of edits](../record-of-edits.md) has no row for pruning. So the replay met the deletion while the bucket still had those names, and skipped it.

**Fix.** Only a name whose blob has been found keeps its bucket. The others are pruned and listed as before.
Recording the pruning would lose those names for good, even to a rebuild that finds their blobs. Dropping all of the bucket's names would lose another history's.

**Tests.** `a_bucket_that_was_deleted_after_its_names_were_pruned_stays_deleted`. `a_name_from_another_history_keeps_its_bucket` guards the other side.

**Cost.** None to speak of. If the second rebuild does find such a blob, its name returns, and so does the bucket.
