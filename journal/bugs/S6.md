# S6: an upload whose parts are all saved gets 400, because a later one has passed it

**Found by** an independent [check of the promises](../promise-checks.md). It is the cost of the fix of [tools-1](tools-1.md). **Fixed.**

**How it shows.** An upload in parts begins, another write of its key begins and ends, and the completion gets a final 400. That goes for versioned buckets too. Nothing is lost, since its client is told and still has the file.

**Why it was thought that no server could fix it.** The gateways get the same bytes at the same times in these two runs:

1. `aws s3 sync` is slowly sending a draft, and a second run sends the master. The quick upload must stay current, or no later sync mends the key.
2. `aws s3 mv` is slowly sending the master, and somebody puts a draft. After a 200 the tool deletes the only other copy, so the slow upload must be current. A noncurrent version is removed by a lifecycle rule, and a hidden one when its grace ends.

So whichever upload a 200 leaves current, one run loses its master. Only a refusal is safe in both.

**What was tried.** b7cba580 completed it as the current version, and lost the first run: `scripts/repros tools-1` is that case.

**Fix.** The second run is a plain overwrite: had `mv` ended a second sooner, the draft would have replaced the master just the same. So the completion [goes before the later write](../overlapping-uploads.md).

**Test.** `the_upload_that_began_last_wins`.
