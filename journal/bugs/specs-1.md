# specs-1: a stalled log froze the gateway

**Found by** an independent test of what the code relies on.

**How it showed.** After a few 503s it answered nothing.

**Cause.** Each line was written on the thread that logged it.

**Fix.** In every role a thread writes them, from a queue apart from the access log. It is flushed at the exit.

**Test.** `scripts/repros specs-1`.

**Cost.** Beyond 8,192 waiting lines they are dropped, and counted. A process that is killed may lose its last lines.
