# ledger-7: a thawed coordinator took an old cache for fresh

**Seen.** By reading, and then in a test. A coordinator is frozen while the answer to a commit lies in its socket. When it thawed, it answered heartbeats and `status` from that state, however old, until its next transaction.

**Cause.** The cache's age counted from when the answer was read.

**Fix.** It counts from no later than a second after the commit was asked for. Counting from the transaction's start would have a coordinator that waits 2 s for the lock refuse everything.

**Test.** `a_commit_that_is_heard_of_only_after_a_freeze_does_not_pass_for_recent`.

**Cost.** Where a commit takes over a second, the cache counts as stale that much sooner.

**An independent check** found that a commit of over 3 s left the cache stale from the start. So `status`, a gateway's fresh view and its renewals got "the ledger is unreachable" straight after their own transaction,
and a gateway whose renewals fail serves deleted blobs from memory. A call that has had its own transaction no longer looks at the age. `a_ledger_whose_commits_take_seconds_is_waited_for` failed before.
