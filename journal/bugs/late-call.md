# late-call: a call that was never answered replaces a later master

**Found by** an independent test of retried requests, as what the fix of [detour-2](detour-2.md) left. **Open.**

**How it shows.** A put of a draft is held up before it reaches a gateway, and its user gives up. A master of another size is put. The draft arrives, within its signature's 15 minutes, and replaces it. `undelete` brings the master back.

**Why no server can fix it.** The gateways get the same bytes at the same times in these two runs:

1. A machine signs a put at 12:00, and it is held up. A master is put at 12:01. The first put arrives at 12:05.
2. A master is put at 12:01. At 12:05 a machine whose clock is five minutes slow, as S3 allows, sends a put.

The second must be carried out. The token's earlier requests don't tell them apart: in the second run those came from another machine that shares it.

**What was tried.** The first design refused every old signature if the key had been edited since. That stopped the first run, and locked slow clocks out ([detour-2](detour-2.md)). [The design's page](../order-of-edits.md#why-not-refuse-every-old-signature) has three more options.

**Test.** `a_call_that_was_never_answered_replaces_no_later_master`, which is expected to fail.
