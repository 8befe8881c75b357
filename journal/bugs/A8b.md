# A8b: one lost object kept a sync from rescuing the rest of its bucket

It takes a loss beyond f.

**Seen.** [A8](A8.md)'s fix refuses a page of an S3 listing that has a lost object. `aws s3 sync s3://reels rescued` stopped there.

**Cause.** A sync asks for the same listing in either direction, and no one answer suits both. Listed as it is, the object isn't uploaded again. Listed as different, it is overwritten, though its nodes may return. Left out, its last copy is deleted.

**Fix.** The token tells the directions apart. One with the role `read` can't upload, so it gets the page. The lost object has its true size and date, no ETag, and the storage class `GLACIER`, which is S3's word for one that can't be read now.
The AWS CLI copies the rest, names that one, keeps any local copy of it, and exits with 2. Other tokens get 503 as before, and the message tells of this way.

**Test.** `a_reader_can_copy_out_all_the_rest_of_a_bucket_that_has_a_lost_object`, with the real CLI.

**Cost.** A reader's tool that compares only sizes and dates, and ignores the storage class, doesn't notice the loss until it reads the object.
