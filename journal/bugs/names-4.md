# names-4: an `UploadPartCopy` that took over 60 s could never succeed

**Found by** an independent test of the clients.

**Seen.** boto3 timed out on each try, and the work was thrown away.

**Cause.** Nothing was sent until it had ended.

**Fix.** After 2 s of copying its answer begins early, as a completion's does ([s3-1](s3-1.md)).

**Test.** `a_slow_copy_of_a_part_keeps_its_client_waiting`.

**Cost.** Such an answer has 160 KiB, and a later error is a broken connection.
