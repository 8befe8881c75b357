# gateway-12: S3 uploads didn't wait for the ledger

**Seen.** With the coordinator away for 3 s, `PUT /v1/blobs` waited and succeeded, but PutObject, UploadPart and CompleteMultipartUpload got 503 at once.

**Cause.** The questions that they ask before the work were tried only once. So were a copy's, and those that examine a duplicate at the end of any upload.

**Fix.** Every call on an upload's way is tried again for 15 s.

**Test.** `s3_uploads_wait_for_a_coordinator_that_is_away`.

**Cost.** In a longer outage their 503 comes after 15 s.

**An independent check** went through the calls on each upload's way. It found one more, a part's copy's lookup of its source blob, which now waits too
(`a_parts_copy_waits_for_a_ledger_that_fails_when_it_looks_its_source_up`).
