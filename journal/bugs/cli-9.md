# cli-9: `put` failed for good after it had been suspended for two minutes

**Found by** an independent test of the command line.

**Seen.** Exit 1, "the upload stopped sending", with the cluster well.

**Cause.** The gateway's 408 was not among what may pass.

**Fix.** It is. So is whatever a proxy says, unless it refuses the request for what it is, as with 401 or 413.

**Test.** `a_timeout_or_a_limit_on_requests_may_pass_even_if_that_cannot_be_logged`.

**Cost.** None.
