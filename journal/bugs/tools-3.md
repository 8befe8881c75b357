# tools-3: MinIO's first try followed its retry and a master, within 2 s of that retry

**Found by** an independent test of the clients and connectors.

**How it showed.** A delete was held up for 10 s. Its retry succeeded, a master was put, and the first try came at once.

**Cause.** Lateness is measured by the retry's signature, and urllib3 sends the first try's again.

**Fix.** A signature that was over 2 s old when it came is noted. Another request with that very signature is refused at any time, unless it would change nothing.

**Test.** `test_nor_does_one_that_comes_just_after_a_retry_with_its_own_signature`. `scripts/repros tools-3` runs the script that first showed it.

**Cost.** A field in `Signed`. It caused [order-2](order-2.md). A client whose clock is fast by as long as it was held up still has the 2 s.
