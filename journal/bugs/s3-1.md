# s3-1, life-8: a completion that failed after 2 s was a 200, which SDKs took for saved

**Found by** an independent test of S3, and as life-8 by one of a blob's life.

**Seen.** With the coordinator away for 20 s, MinIO's Java SDK reported an object as saved, and its key was 404. The answer was a 200 with two XML declarations and an error.

**Cause.** Any completion of over 2 s began its 200, even one that only waited for the ledger, and a later error went into the body. Each SDK reads that differently: with one declaration, MinIO's for Python reports success.

**Fix.** The 200 goes early only after 2 s of reading parts back, so every other wait ends in a real status. That answer announces a `Content-Length`, with room for the document
and for 128 KiB of blanks. Only success fills it ([`early.rs`](../../crates/s3/src/early.rs)). An error, a crash and a cut all leave it short, and the client's retry gets the real status.

Another way was to cut a chunked body, and never to answer early in HTTP/1.0. But then a long completion times out behind nginx on every try, unless it outlives its request and retries join it.
And a proxy further out may still speak HTTP/1.0. A length survives any chain of proxies, and needs neither.

**Test.** `a_completion_that_waits_in_vain_for_the_ledger_gets_a_real_503`, `a_completion_that_fails_after_its_early_200_ends_short_of_its_length`, `only_success_fills_the_length_of_an_early_answer`.
The answer was also played, cut and whole, to boto3, the AWS CLI, AWS's CRT, rclone and MinIO's SDKs for Java and Python: directly, behind nginx and behind HAProxy. All 18 failed when it was cut, and succeeded when it was whole.

**Cost.** An early answer has 160 KiB. A late error reaches the client as a broken connection, with its reason only in the gateway's log. The blanks run out after nine hours.
