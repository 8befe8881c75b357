# recovery-8g: a revoked token could read while a frozen coordinator had the ledger's lock

**Seen.** By reading, and then in a test. One coordinator revokes a token, and freezes in a later transaction before another has had its turn. The other's gateways go on taking the token, as on 6b9345b.

**Cause.** Gateways have their tokens from a coordinator's cache, which only a transaction brings up to date. The [check of a read's token](recovery-8c.md) reads the ledger without the lock if it must, and passed if that had the nodes' marks.

**Fix.** It reads the tokens too. If the cache lacks a revocation, the check needs the lock after all.

**Test.** `but_it_does_if_the_coordinator_has_missed_a_revocation` failed before.

**Cost.** In that state every first read of a blob by its ID gets 503, until the lock is free. `status`, and a blob that the gateway serves from memory, still take the token until then.

**An independent check,** by reading, found no way round it. A gateway whose check goes to the other coordinator keeps its old tokens until its next view, for about 2 s.
