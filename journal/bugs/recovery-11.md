# recovery-11, check-3: an upload was answered across a restore

**Seen.** A gateway stood still after its commit, the ledger was restored, and another coordinator heard the nodes. The upload then got 201, and its blob 404.

**Cause.** `Attest` was answered from the coordinator's cache, for up to 2 s after it had last reached the ledger.

**Fix.** `Attest` is a transaction. It also checks the marks that the nodes answered with.

**Test.** `an_upload_is_not_answered_across_a_restore`.

**Cost.** One more shared transaction for each upload and each certificate. [The figures](../vouching.md#measured).

**An independent check** followed an upload through a gateway and a node that already have a higher mark, a repeated completion, and a commit that is too old to be listed. Each ends in a transaction that has every mark, or in 503. The test fails if `Attest` is answered from the cache.
