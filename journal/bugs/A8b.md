# A8b: one lost object kept a sync from rescuing the rest of its bucket

It takes a loss beyond f.

**Seen.** [A8](A8.md)'s fix refuses a page of an S3 listing that has a lost object. `aws s3 sync s3://reels rescued` stopped there.

**Cause.** A sync asks for the same listing in either direction, and no one answer suits both. Listed as it is, the object isn't uploaded again. Listed as different, it is overwritten, though its nodes may return. Left out, its last copy is deleted.

**Fix.** The token tells the directions apart. One with the role `read` can't upload, so it gets the page. The lost object has its true date, a size that is one byte too large, no ETag, and the storage class `GLACIER`, which is S3's word for one that can't be read now.
The AWS CLI copies the rest, names that one, keeps any local copy of it, and exits with 2. Other tokens get 503 as before, and the message tells of this way.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`, with the real CLI.

**Cost.** A reader is shown a wrong size for an object that it can't read.

**An independent check** found that the true size, which the first fix listed, brought A8's harm back. With a reader's key, `rclone move --size-only` deleted the last copy and exited with 0, and `rclone check --size-only` passed it.
Hence the extra byte: a reader can't overwrite the object, so nothing is risked by showing it as different. The test now has a dry run by size, and failed before.
`aws s3 sync --delete`, and `rclone sync` with and without `--checksum`, copied the rest and kept the local copy.

**Since [tools-5](tools-5.md)** it takes `-rescue` after the access key: a reader's own copy is at risk.
