# s3-4: a conditional request took a lost object for saved

**Found by** an independent test of S3.

**How it showed.** `HEAD` with `If-None-Match` got 304 for an object that `status` named as lost.

**Cause.** The conditions were judged before the check for a loss.

**Fix.** That check comes before a 304, before a copy's "has not changed", and before the 412 of a write with `If-None-Match: *`.

**Test.** `a_blob_that_status_names_as_lost_does_not_pass_for_saved`.

**Cost.** None within f.
