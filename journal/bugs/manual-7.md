# manual-7: a rebuild that started over had dropped the backup's tokens

**Found by** an independent test of the operator's procedures.

**Seen.** A run that lacked edits was interrupted while it replayed, since the disks had turned up. The next had every edit, and said so, but the older tokens got 401.

**Cause.** They were dropped with the replay's first page.

**Fix.** They go with the rebuild's last transaction, which also writes the row that says so.

**Tests.** `a_run_that_was_killed_goes_on_with_the_edits_that_can_be_read_again_and_every_token`, `but_drops_the_older_tokens_if_they_still_can_not`.

**Cost.** None.
