# s3-10: at 80% full, a multipart upload that had begun was refused its next part

**Found by** an independent test of S3.

It is [life-4](life-4.md), which has the cause, the fix and the test. `UploadPart`, `UploadPartCopy` and the native API share that code.
