# wire-3: on a slow line `put` starved its own probe, and never finished

**Found by** an independent test of the clients.

**Seen.** Exit 75 every time, at 2 Mbit/s with a long queue.

**Cause.** A probe that took over 8 s ended the request, though it had only waited behind that request's bytes.

**Fix.** Once a probe has been late while bytes moved, only a stall ends a request to that address ([`progress.rs`](../../crates/shardtide/src/progress.rs)).

**Test.** `a_probe_that_waits_behind_an_uploads_own_bytes_does_not_end_it`.

**Cost.** On such a line a frozen gateway is left after 60 s, and not 10.
