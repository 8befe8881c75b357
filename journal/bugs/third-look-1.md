# third-look-1: among old and new gateways, `put --to` fails as superseded

**Found by** an independent test of the last fixes. It came with the fix of [r2-again-5](r2-again-5.md). The command of 0.2.0 doesn't have it.

**How it shows.** During a rolling upgrade, a balancer has a gateway of 0.2.0 and a new one. The new `put --to` puts a file of over 24 MB, whose bytes the cluster has, over an older object. Now and then it exits with 1: "the key has other bytes from an upload that began later". There is no such upload. Nothing is lost.

**The promise.** [Old and new processes work together](../../docs/upgrading.md), in any order.

**Cause.** The old gateway's `/v1/since` has no `began`, so the command takes 0, and sends `Shardtide-Began: 0` (shardtide/src/bucket.rs). With parts, zero means unknown. But `name_existing` (gateway/src/object_uploads.rs) takes it for a commit number, which the key's object supersedes.

**Fix.** The command leaves the header out if `began` is 0. That costs nothing. Its only test is the script, which needs 0.2.0's program.

**Script.** among-old-and-new-gateways-put-to-fails-as-superseded.py (last in 8a78b3d5).
