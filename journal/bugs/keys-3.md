# keys-3: a copy that MinIO's SDK had retried was made again, from a newer source

**Found by** an independent test of the clients.

**How it showed.** urllib3 sends a retry with the first try's signature. The first try came after a cut, when the source had been replaced.

**Cause.** The retry was noted at its signature's time, so nothing seemed later than the first try. And the source was not compared.

**Fix.** The [new rule](detour-3.md) goes by when a request came, and by any edit of its key or its source.

**Test.** `test_a_copy_does_not_follow_its_retry_from_a_newer_source`.

**Cost.** None more.
