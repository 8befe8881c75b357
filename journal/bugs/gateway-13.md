# gateway-13: `get` hung if its gateway froze behind a load balancer

**Seen.** `get` waited for ever, and said nothing. `put` and every other command had the same fault.

**Cause.** A request's only timeout was a probe of `/healthz`, which the balancer gave to a sound gateway.

**Fix.** Each attempt also notes when its own bytes move, and is given up after 60 s in which none has. Then it is retried or resumed like any other.
The time is counted in probes, so that a command which was suspended doesn't take that for a stall.

**Test.** `put_and_get_try_again_when_their_own_connection_stalls`.

**Cost.** `put` reads 128 KB at a time and not 1 MB, so that a slow line shows progress. By arithmetic, one of under about 10 KB/s passes for stalled.

**An independent check** looked for a sound request that is silent for 60 s, such as the end of a large `put`, and found none: that reads back at most its last
part.
