# detour-3: a fast clock let a request that was held up pass its retry

**Found by** an independent test of the fixes to retried requests.

**Seen.** An S3 client with no invocation ID had a clock that was 30 s ahead. Its delete was held up before the gateway, was tried again, and a master was put. The first try came 12 s late, and deleted that.

**Cause.** A request counted as held up only if its signature was old by the gateway's clock. That can't tell a delay from a wrong clock, in either direction ([detour-2](detour-2.md)).

**Fix.** No two machines' clocks are compared any more. A call's tries have one token, operation, names and bytes, and one clock. So for each such kind of request the ledger [notes](../../crates/coordinator/src/tries.rs) the one that was signed last,
and when that came. Another is refused if it was signed no later, is over 2 s late by that one's clock, and its key has been edited since.

**Tests.** `test_a_try_with_no_id_does_not_follow_its_retry_whatever_its_clients_clock`, `test_nor_after_an_upload_that_was_signed_before_it_and_has_ended_since`, `test_a_slow_clock_with_no_id_writes_what_others_have_written`.

**Cost.** One more row of `idempotency_keys`, for an hour, for each S3 edit that is signed in a header. And the first two rows below.

## What no server can tell

In each row the gateways get the same bytes at the same times in both runs.

| one run | the other | what is done |
| --- | --- | --- |
| a request that was held up, and whose client gave up without any retry reaching the ledger | a new one from a slow clock, which S3 allows | it is carried out. Its call never succeeded, so it may take effect at any time. The earlier rule refused both, and [none can refuse only the first](../order-of-edits.md#why-not-refuse-every-old-signature) |
| the first try of a call that has succeeded | the same delete, copy or bytes, from a second machine that has the same token and a slower clock | 503, until that clock has reached the other's request. A token for each machine avoids it |
| a first try that is under 2 s late, though it has been retried and its key written again | one of two requests that were sent together | it is carried out |
| a first try after whose signing the client's clock was set back | a new request | it is carried out |
