# specs-4: with a stalled log, `fleet up` restarted nothing

**Found by** an independent test of what the code relies on.

**How it showed.** A node that was killed stayed down.

**Cause.** The supervisor waited to log that it had ended.

**Fix.** It uses the queue of [specs-1](specs-1.md), and a second for a gateway's access log.

**Test.** `scripts/repros specs-4`.

**Cost.** The same.
