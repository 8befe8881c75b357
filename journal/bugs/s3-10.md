# s3-10: At 80% full, a multipart upload that has begun is refused its next part (open)

**Found by** an independent test of S3.

**It takes.** Plain use, on a fleet that reaches the mark.

**Trigger.** 10 nodes with `--capacity 60MB`. Begin a multipart upload and save its first part. Fill the fleet with other objects. Send the last part, of 100 KB.

**Seen.** 503, "the fleet is 86% full, and takes no uploads from 80%".

**Cause.** crates/client/src/parts.rs, `upload_part`, calls `begin_upload`, which calls `confirm_room` for every part (upload.rs). `create_multipart_upload`, where the upload really begins, doesn't check.

**The same mistake.** `UploadPartCopy`, and the parts of the native API (crates/gateway/src/resumable.rs), which `shardtide put` uses. Overload admits each part anew too.

**Why it is open.** No fix has been tried yet. Suggested, from reading: check the room when an upload is begun, and for a part only if its upload has none yet or has been idle. Or say that each part counts as a new upload.

**Test.** `scripts/repros s3-10` runs [its script](../../repros/s3/begun-multipart-upload-is-refused-when-the-fleet-is-full.py), which is expected to show the bug.
