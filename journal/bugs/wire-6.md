# wire-6: `put` gave up at a second hiccup, though it had been sending in between

**Found by** an independent test of the clients.

**Seen.** Exit 75 at once, with the gateway ready.

**Cause.** `--retry-for` was counted from the first failure.

**Fix.** A try that has been sending for 2 s starts the time again, at most five times for one request.

**Test.** `a_try_that_was_sending_starts_the_time_again_but_not_for_ever`.

**Cost.** On a slow line a lasting refusal is reported later.
