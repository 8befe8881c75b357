# recovery-6f: after a rebuild with no backup, writes waited for the whole record to be sent again

**Seen.** By reading, and then in a test: every row that the rebuild had replayed counted as unsaved. A gateway sends those to the nodes, 512 KB a round, before it answers any upload or edit.
By arithmetic a month's 5 GB is 10,000 rounds, and a quarter of an hour of 503 or more. That was not run at size.

**Cause.** A rebuild raises `saved` past the rows that it found on the nodes. In a new ledger that is NULL, so the comparison was never true.

**Fix.** NULL counts as before any row.

**Test.** `only_the_last_rows_are_left_for_the_next_edit_to_save`.

**Cost.** None. If a backup has a row that no node is known to have, the rows from there on are still all sent, since later edits may rest on it.

That breaks no promise. Writes get 503 meanwhile, no answer is wrong and nothing is lost. Neither the brief nor any document, at 6b9345b or since, says how soon writes resume after a rebuild.

**An independent check** read the cases of a NULL `saved`, a record of several pages, and rows that only the backup has. It found no fault.
