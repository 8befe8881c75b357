# completed-again: a repeated CompleteMultipartUpload skipped two checks

**Seen.** By reading, and then in tests. A completion's answer is lost, and the client asks again. It got 200 though the blob had been lost meanwhile, beyond f, so the editor might discard the master.
For about a second it could also get 200 from a copy of the ledger after [another copy](recovery-8d.md) had confirmed something.

**Cause.** The retry only fetched the blob's certificate. That stores the mark, but doesn't hear the nodes afterwards, and doesn't look for a loss.

**Fix.** It does both.

**Tests.** `a_completion_that_is_repeated_after_its_blob_was_lost_does_not_succeed`, `nor_the_retry_of_a_completion`.

**Cost.** A shared round to the nodes for such a retry.

**An independent check** read the fix, and found no fault. It holds for a blob that was deduplicated too, since the mark is that of its last reference.
