# lost-over-readable: the HTTP API puts a lost version over a readable one

**Found by** reading the fixes to `undelete`. **Fixed.**

**How it showed.** `POST /v1/buckets/{bucket}/undelete` answered `restored` for a version whose bytes were lost. The key's readable object was hidden, and would have gone with its grace.

**Cause.** Only the command and the editors' page looked at `lost`, and only when they listed the versions.

**Fix.** While the cluster may have any loss, the gateway looks up each version that would replace an object, and answers `lost` for one that is. A key with no object still gets it, since the name keeps what is left of the bytes.

**Test.** `undelete::a_lost_version_is_not_put_over_a_readable_one`.

**Cost.** A new answer. During a loss, a page of hidden versions and a check for each replacement.
