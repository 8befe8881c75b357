# late-call: a call that was never answered replaces a later master

**Found by** an independent test of retried requests, as what the fix of [detour-2](detour-2.md) left. **Open.**

**How it shows.** A put of a draft is held up before it reaches a gateway, and its user gives up. A master of another size is put. The draft arrives, within its signature's 15 minutes, and replaces it. `undelete` brings the master back.

**Why no server can fix it.** The gateways get the same bytes at the same times in these two runs:

1. A machine signs a put at 12:00, and it is held up. A master is put at 12:01. The first put arrives at 12:05.
2. A master is put at 12:01. At 12:05 a machine whose clock is five minutes slow, as S3 allows, sends a put.

The second must be carried out. The token's earlier requests don't tell them apart: in the second run those came from another machine that shares it.

**What was tried.** The first design refused every old signature if the key had been edited since. That stopped the first run, and locked slow clocks out ([detour-2](detour-2.md)). [The design's page](../order-of-edits.md#why-not-refuse-every-old-signature) has three more options.

**A design that is not kept.** [This patch](../patches/late-call.patch) refuses, once, a signature that is over 8 s old and would displace a later one, and lets a retry through that is just as old. By its own rule a slow clock then gets a 503 whenever it writes a key that another has just written, and so does a put that a proxy has buffered. Today boto3, the AWS CLI, rclone, mc and s5cmd get none there, in five puts each with a clock 30 s slow. It applies to 131b4b15, and has not been run. [count_refusals.py](../../crates/shardtide/tests/s3/count_refusals.py) is there to judge it.

**Test.** `a_call_that_was_never_answered_replaces_no_later_master`, which is expected to fail.

**A second look,** by reading, for a fix that costs ordinary clients nothing. None closes it:

| idea | why not |
| --- | --- |
| refuse an old signature only if its client has hung up | Nobody would read that refusal, but the proxy that held the call up keeps its own connection open |
| learn the clock from earlier requests on the connection | A proxy sends many machines' requests down one, and a held-up call is often its first |
| answer 200, and keep the old call as a hidden version | A slow clock's real write would then vanish in silence, which is worse |
| have it prove that it is waiting, by a redirect or `100 Continue` | A redirect fails the clients that don't follow one, and a proxy answers `100 Continue` itself |

The two runs are the same bytes at the same times, so whatever stops the first is also done to the second. A refusal is the least that can be done to it.
