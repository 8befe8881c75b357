# tools-1b: an earlier upload in parts replaces a put that came just after a pause

**Open. Found by** an independent [check of the promises](../promise-checks.md), once, on d0635879. 0.2.0 has the same code.

**How it shows.** A completion got 200 over a confirmed `put --to` that had begun 0.1 s after it. The put had reached its gateway 2.2 s after that was thawed.

**The promise.** [s3.md](../../docs/s3.md): a completion gets 400 if its key has other bytes from an upload that began later.

**Cause.** A gateway that has just been paused can't tell how long a request has waited, so `start_of_put` gives the put no place in the order. See [tools-1](tools-1.md). `undelete` brings the put back.

**Fix and test.** None has been tried.
