# keys-2: a put that rclone had retried replaced a later master

**Found by** an independent test of the clients.

**How it showed.** rclone 1.75 retries by itself, so each try is a new call of its SDK, with a new ID. After a cut between the balancer and a gateway, the first tries arrived, and replaced masters.

**Cause.** Having an ID spared a request the rule about signatures, though the ledger had never heard of that ID.

**Fix.** The [rule](detour-3.md) is for every request that is signed in a header.

**Test.** `test_a_try_does_not_follow_its_retry_under_another_id`.

**Cost.** That rule's row and its 503s, for SDKs too.
