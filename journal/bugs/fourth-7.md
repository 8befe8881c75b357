# fourth-7: after a gateway's pause, a fresh edit got a needless 503

**Found by** an independent test of the fix of [tools-12](tools-12.md), and an independent check of the promises.

**How it showed.** A gateway was paused for over 2 s, and a key was written through another. An edit of that key through the first then got 503, if it came within 3 s of the pause's end,
or was the first request of a connection that had been opened before it. Nothing was lost.

**Cause.** What is read then may have lain in a socket all through the pause, so all of it was taken to be from before it.

**Fix.** A connection that had been accepted before the pause is treated as any other that was open. And `/readyz` fails for those 3 s, so that a balancer sends no upload there.

A first fix took a request for fresh if its connection was made after the pause, and it had just been signed. That caused [late-4](late-1.md), and was undone.
An empty socket shows even less, since a proxy may keep a request in its queue, or in a TLS handshake, until the gateway wakes.

**Test.** `a_gateway_that_was_paused_is_ready_only_once_it_takes_new_edits_for_new` and `one_that_was_accepted_before_a_pause_has_not_been_queued_in_it`. `scripts/repros fourth-7` runs the script that first showed it.

**Cost.** A gateway is out of its balancer's pool for 3 s more. An edit that is sent to it all the same still gets 503 then, if it would undo one of the pause, as [s3.md](../../docs/s3.md#requests-that-are-held-up) says.
That is the price of the fix of [clients-1](clients-1.md).
A short loss of packets could pass for a pause too ([sixth-6](sixth-6.md)).
