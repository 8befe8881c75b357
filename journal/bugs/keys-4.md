# keys-4: the first try of an `UploadPartCopy` took effect again

**Found by** an independent test of the clients.

**How it showed.** It was held up until its retry had succeeded and the source had been replaced. The completion was then `InvalidPart`.

**Cause.** A part's tries were known by their bytes, and a copy's may differ.

**Fix.** A copied part names its source, and is kept in order as a copy of an object is.

**Test.** `test_a_copy_does_not_follow_its_retry_from_a_newer_source`.

**Cost.** A field in `AddPart`. A part's copy that takes over 8 s gets 503 if its source is written meanwhile.
