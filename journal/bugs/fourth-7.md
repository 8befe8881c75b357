# fourth-7: after a gateway's pause, a fresh edit got a needless 503

**Found by** an independent test of the fix of [tools-12](tools-12.md), and an independent check of the promises.

**How it showed.** A gateway was paused for over 2 s, and a key was written through another. An edit of that key through the first then got 503, if it came within 3 s of the pause's end,
or was the first request of a connection that had been opened before it. Nothing was lost.

**Cause.** What is read then may have lain in a socket all through the pause, so all of it was taken to be from before it.

**Fix.** A request is fresh if its connection was made after the pause, *and* it was signed within 2 s of its arrival. The first is known by asking the kernel four times a second whether any connection is waiting.
Neither is enough alone: a client's clock may be fast, and a proxy may keep a request in its own queue, or in a TLS handshake, until the gateway wakes.
And a connection that had been accepted before the pause is treated as any other that was open.

**Test.** `an_edit_that_is_sent_and_signed_after_a_pause_is_not_taken_for_one_that_waited`, `what_is_known_to_have_been_sent_after_a_pause_is_fresh_until_the_next` and `one_that_was_accepted_before_a_pause_has_not_been_queued_in_it`. `scripts/repros fourth-7` runs the script that first showed it.

**Cost.** Four system calls a second for each port. In those 3 s a request with no such signature, or on an older connection, still gets 503 if it would undo an edit of the pause, as [guarantees.md](../../docs/guarantees.md#requests-that-are-held-up) says.
That is the price of the fix of [clients-1](clients-1.md).
