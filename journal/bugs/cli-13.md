# cli-13: `put` and `get` panicked in an outage if their log could not be written

**Found by** an independent test of the command line.

**Seen.** Exit 101, with standard error on a full disk.

**Cause.** `eprintln!` panics.

**Fix.** The program has an `eprintln!` of its own, which doesn't, so every use is mended.

**Test.** `a_timeout_or_a_limit_on_requests_may_pass_even_if_that_cannot_be_logged`.

**Cost.** None.
