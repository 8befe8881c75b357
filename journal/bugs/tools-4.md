# tools-4: behind HAProxy, a refused put spoiled the next request of Debian's rclone

**Found by** an independent test of the clients and connectors.

**How it showed.** That request hung, or got HAProxy's 400. It came of [keys-10](keys-10.md)'s fix.

**Cause.** Go's clients were spared [clients-4](clients-4.md)'s fix. But older versions of Go do reuse a connection on which they have withheld a body.

**Fix.** Only those are spared whose `User-Agent` shows Go 1.23, or rclone 1.68, or later.

**Test.** `whoever_asks_to_continue_is_told_to_or_is_told_that_the_connection_ends`. `scripts/repros tools-4` runs the script that first showed it.

**Cost.** Other Go clients may lose the reason for a refusal, as in keys-10.
