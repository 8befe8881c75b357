# s3-5: `aws s3 sync` never sent a file that was changed while it was uploading

**Found by** an independent test of S3.

**How it showed.** A file's header was corrected in place during its upload. The object was dated later than the file, so no sync sent it.

**Cause.** An object was dated by its upload's end.

**Fix.** It is dated by the beginning, as in S3, unless its key has had a later date ([outside-4](outside-4.md)).

**Test.** `test_an_upload_is_dated_by_its_beginning_but_never_before_the_keys_last_value`.

**Cost.** None beyond outside-4's.
