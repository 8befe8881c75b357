# fourth-7: after a gateway's pause, a fresh edit can get a needless 503

**Found by** an independent test of the fix of [tools-12](tools-12.md), and an independent check of the promises. **Open.**

**How it shows.** A gateway is paused for over 2 s, and a key is written through another. An edit of that key through the first then gets 503, if it comes within 3 s of the pause's end,
or is the first request of a connection that was opened before it. A later retry passes, and nothing is lost.

**Cause.** What is read then may have lain in a socket all through the pause, so it is taken to be from before it. That is the cost of the fixes of [clients-1](clients-1.md) and tools-12, which stay, since those bugs lost data.

**To try.** Take a connection for fresh once its socket has been seen to be empty after the pause. No fix has been tried.

**Test.** `scripts/repros fourth-7`, which is expected to show the second form.
