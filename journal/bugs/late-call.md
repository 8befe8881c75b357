# late-call: a call that was never answered replaces a later master

**Found by** an independent test of retried requests, as what the fix of [detour-2](detour-2.md) left. **Partly fixed:** see [the end](#the-fix). What comes before it is as it stood in 0.3.0.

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

## The fix

An edit gets 503 if its signature is over 2 s old, and what it changes has been edited since that date. An edit by its own token and address doesn't count, if their dates are in order. [`SignedRequest::judge`](../../crates/coordinator/src/old_signatures.rs) decides, and has two tables of cases.
The refusal takes a second. A retry passes if it is signed later, came after that answer, and is as old: that is a slow clock. One that has the same ID and is far less old shows that the call was held up, and is refused too.

It differs from the patch in three ways. That passed any delay under 8 s. It compared two clients' signatures, so it missed a master that came with none. And it let a waiting SDK's prompt retry replace the master.

**Cost.** [Counted](../one-place-for-each-write.md#refusals): a slow clock gets one 503 for a key that another has just edited. MinIO's SDK for Python then fails, since it signs no retry anew. So may an SDK's one call, if it corrects its clock between two tries.

**Left.** The second of two tries that are equally late is byte for byte a slow clock's retry. So is the prompt retry of a waiting client that sends no ID a new call.

**Tests.** `test_a_call_that_was_never_answered_replaces_no_later_master`, and the model clients. `the_second_of_two_equally_late_tries_replaces_no_later_master` is expected to fail.
